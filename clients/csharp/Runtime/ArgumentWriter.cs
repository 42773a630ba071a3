using System.Globalization;
using System.IO;
using Newtonsoft.Json;

namespace Leasehold
{
    /// <summary>
    /// Writes an integral decimal without a fraction, because the server checks only integer literals for rounding.
    /// Writes a double with 17 digits if its shorter text denotes another one, as it can on Mono.
    /// </summary>
    internal sealed class ArgumentWriter : JsonTextWriter
    {
        public ArgumentWriter(TextWriter output) : base(output)
        {
        }

        public override void WriteValue(double value)
        {
            string text = JsonConvert.ToString(value);
            WriteRawValue(DoubleParser.ParseLiteral(text) == value ? text : value.ToString("G17", CultureInfo.InvariantCulture));
        }

        public override void WriteValue(decimal value)
        {
            decimal integer = decimal.Truncate(value);
            if (integer == value) WriteRawValue(integer.ToString(CultureInfo.InvariantCulture));
            else base.WriteValue(value);
        }
    }
}
