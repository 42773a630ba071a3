using System;
using System.Collections.Generic;
using System.Globalization;

namespace Leasehold
{
    /// <summary>
    /// Rounds a JSON number to the nearest double. Mono's <c>double.Parse</c> can return a neighbor of it.
    /// Large integers are lists of 32-bit words, least significant first, because <c>mcs</c> references
    /// <c>BigInteger</c> only with an option.
    /// </summary>
    internal static class DoubleParser
    {
        private const int FractionBitCount = 52;
        private const int MinExponent = -1074;
        private const long InfinityBits = 0x7FFL << FractionBitCount;

        /// <summary>An integer with this many digits, and its divisor, are exact doubles.</summary>
        private const int MaxExactDigitCount = 15;

        /// <param name="literal">A JSON number within the range of a double.</param>
        public static double ParseLiteral(string literal)
        {
            // A 32-bit process may divide with extended precision, and so round twice.
            if (Environment.Is64BitProcess && TryParseShortDecimal(literal, out double value)) return value;
            string magnitude = literal.TrimStart('-');
            string[] parts = magnitude.Split('e', 'E');
            int decimalExponent = parts.Length == 1 ? 0 : int.Parse(parts[1], CultureInfo.InvariantCulture);
            int pointIndex = parts[0].IndexOf('.');
            if (pointIndex >= 0) decimalExponent -= parts[0].Length - pointIndex - 1;
            var digits = new List<uint>();
            foreach (char digit in parts[0].Replace(".", "")) MultiplyAndAdd(digits, 10, (uint)(digit - '0'));
            long bits = BitConverter.DoubleToInt64Bits(double.Parse(magnitude, CultureInfo.InvariantCulture));
            while (bits > 0 && !RoundsAbove(digits, decimalExponent, bits - 1)) bits--;
            while (bits < InfinityBits && RoundsAbove(digits, decimalExponent, bits)) bits++;
            return BitConverter.Int64BitsToDouble(literal[0] == '-' ? bits | long.MinValue : bits);
        }

        /// <summary>The quotient of two exact doubles is correctly rounded. Returns false for an exponent or more digits.</summary>
        private static bool TryParseShortDecimal(string literal, out double value)
        {
            value = 0;
            long digits = 0;
            long divisor = 1;
            int digitCount = 0;
            bool isInFraction = false;
            for (int index = literal[0] == '-' ? 1 : 0; index < literal.Length; index++)
            {
                char character = literal[index];
                if (character == '.')
                {
                    isInFraction = true;
                    continue;
                }
                if (character < '0' || character > '9' || ++digitCount > MaxExactDigitCount) return false;
                digits = 10 * digits + (character - '0');
                if (isInFraction) divisor *= 10;
            }
            value = (double)digits / (literal[0] == '-' ? -divisor : divisor);
            return true;
        }

        /// <summary>
        /// Returns whether <c>digits * 10^decimalExponent</c> rounds to a greater double than that of
        /// <paramref name="bits"/>. A tie goes to the even significand.
        /// </summary>
        private static bool RoundsAbove(List<uint> digits, int decimalExponent, long bits)
        {
            // The significand's leading bit, which a subnormal number lacks, adds 1 to the exponent field.
            int exponentOffset = Math.Max(0, (int)(bits >> FractionBitCount) - 1);
            long midpointSignificand = 2 * (bits - ((long)exponentOffset << FractionBitCount)) + 1;
            int midpointExponent = MinExponent + exponentOffset - 1;
            var value = new List<uint>(digits);
            var midpoint = new List<uint> { (uint)(midpointSignificand & uint.MaxValue), (uint)(midpointSignificand >> 32) };
            MultiplyByPower(decimalExponent > 0 ? value : midpoint, 10, Math.Abs(decimalExponent));
            MultiplyByPower(midpointExponent > 0 ? midpoint : value, 2, Math.Abs(midpointExponent));
            while (value.Count < midpoint.Count) value.Add(0);
            while (midpoint.Count < value.Count) midpoint.Add(0);
            for (int index = value.Count - 1; index >= 0; index--)
            {
                if (value[index] != midpoint[index]) return value[index] > midpoint[index];
            }
            return bits % 2 == 1;
        }

        private static void MultiplyByPower(List<uint> words, uint radix, int exponent)
        {
            while (exponent > 0)
            {
                uint factor = 1;
                for (; exponent > 0 && factor <= uint.MaxValue / radix; exponent--) factor *= radix;
                MultiplyAndAdd(words, factor, 0);
            }
        }

        private static void MultiplyAndAdd(List<uint> words, uint factor, uint addend)
        {
            ulong carry = addend;
            for (int index = 0; index < words.Count; index++)
            {
                carry += (ulong)words[index] * factor;
                words[index] = (uint)(carry & uint.MaxValue);
                carry >>= 32;
            }
            if (carry != 0) words.Add((uint)carry);
        }
    }
}
