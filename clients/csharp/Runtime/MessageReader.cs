using System;
using System.IO;
using System.Text.RegularExpressions;
using Newtonsoft.Json;

namespace Leasehold
{
    /// <summary>
    /// Preserves unpaired surrogates, which the base class replaces with U+FFFD, so that keys become equal, and the
    /// last digit of doubles.
    /// </summary>
    internal sealed class MessageReader : JsonTextReader
    {
        private static readonly char[] NumberStarts = "-0123456789".ToCharArray();

        private readonly string text;
        private readonly bool mayHaveEscapedSurrogate;

        /// <summary>The index after the latest string, key or number.</summary>
        private int endIndex;

        private object exactValue;

        public MessageReader(string text) : base(new StringReader(text))
        {
            this.text = text;
            mayHaveEscapedSurrogate = text.IndexOf(@"\ud", StringComparison.OrdinalIgnoreCase) >= 0;
            // By default, the reader rewrites strings that look like dates, and limits the depth to 64.
            DateParseHandling = DateParseHandling.None;
            MaxDepth = null;
        }

        public override object Value => exactValue ?? base.Value;

        public override bool Read()
        {
            exactValue = null;
            if (!base.Read()) return false;
            if (TokenType == JsonToken.String || TokenType == JsonToken.PropertyName)
            {
                string literal = ReadStringLiteral();
                // Each escape sequence of JSON has the same meaning here.
                if (mayHaveEscapedSurrogate) exactValue = Regex.Unescape(literal);
            }
            else if (TokenType == JsonToken.Integer || TokenType == JsonToken.Float)
            {
                string literal = ReadNumberLiteral();
                if (TokenType == JsonToken.Float) exactValue = DoubleParser.ParseLiteral(literal);
            }
            return true;
        }

        private string ReadNumberLiteral()
        {
            int startIndex = text.IndexOfAny(NumberStarts, endIndex);
            endIndex = startIndex;
            while (endIndex < text.Length && "0123456789+-.eE".IndexOf(text[endIndex]) >= 0) endIndex++;
            return text.Substring(startIndex, endIndex - startIndex);
        }

        /// <summary>Returns the source of the next string or key, without its quotes.</summary>
        private string ReadStringLiteral()
        {
            int startIndex = text.IndexOf('"', endIndex) + 1;
            int index = startIndex;
            while (text[index] != '"') index += text[index] == '\\' ? 2 : 1;
            endIndex = index + 1;
            return text.Substring(startIndex, index - startIndex);
        }
    }
}
