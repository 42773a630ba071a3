using System;
using System.Globalization;
using System.Numerics;

namespace Leasehold
{
    /// <summary>Rounds a JSON number to the nearest double. Mono's <c>double.Parse</c> can return a neighbor of it.</summary>
    internal static class DoubleParser
    {
        private const int FractionBitCount = 52;
        private const int MinExponent = -1074;

        /// <param name="literal">A JSON number within the range of a double.</param>
        public static double ParseLiteral(string literal)
        {
            string[] parts = literal.TrimStart('-').Split('e', 'E');
            int decimalExponent = parts.Length == 1 ? 0 : int.Parse(parts[1], CultureInfo.InvariantCulture);
            int pointIndex = parts[0].IndexOf('.');
            if (pointIndex >= 0) decimalExponent -= parts[0].Length - pointIndex - 1;
            BigInteger digits = BigInteger.Parse(parts[0].Replace(".", ""), CultureInfo.InvariantCulture);
            long bits = digits.IsZero ? 0 : RoundQuotient(
                digits * BigInteger.Pow(10, Math.Max(0, decimalExponent)), BigInteger.Pow(10, Math.Max(0, -decimalExponent)));
            return BitConverter.Int64BitsToDouble(literal[0] == '-' ? bits | long.MinValue : bits);
        }

        /// <summary>Returns the bits of the nearest double. A tie goes to the even significand.</summary>
        private static long RoundQuotient(BigInteger numerator, BigInteger denominator)
        {
            // The logarithms are inexact, so the search for the exponent begins below their result.
            int estimate = (int)Math.Floor(BigInteger.Log(numerator, 2) - BigInteger.Log(denominator, 2));
            int exponent = Math.Max(MinExponent, estimate - FractionBitCount - 1);
            numerator <<= Math.Max(0, -exponent);
            denominator <<= Math.Max(0, exponent);
            for (; numerator >= denominator << (FractionBitCount + 1); exponent++) denominator <<= 1;
            long significand = (long)BigInteger.DivRem(numerator, denominator, out BigInteger remainder);
            int comparison = (remainder << 1).CompareTo(denominator);
            if (comparison > 0 || (comparison == 0 && significand % 2 == 1)) significand++;
            // The significand's leading bit, which a subnormal number lacks, adds 1 to the exponent field.
            return ((long)(exponent - MinExponent) << FractionBitCount) + significand;
        }
    }
}
