using System.Globalization;
using System.IO;
using Newtonsoft.Json;

namespace Leasehold
{
    /// <summary>
    /// Writes an integral decimal without a fraction, because the server checks only integer literals for rounding.
    /// </summary>
    internal sealed class ArgumentWriter : JsonTextWriter
    {
        public ArgumentWriter(TextWriter output) : base(output)
        {
        }

        public override void WriteValue(decimal value)
        {
            decimal integer = decimal.Truncate(value);
            if (integer == value) WriteRawValue(integer.ToString(CultureInfo.InvariantCulture));
            else base.WriteValue(value);
        }
    }
}
