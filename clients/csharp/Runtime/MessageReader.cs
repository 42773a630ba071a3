using System;
using System.IO;
using System.Text.RegularExpressions;
using Newtonsoft.Json;

namespace Leasehold
{
    /// <summary>Preserves unpaired surrogates, which the base class replaces with U+FFFD, so that keys become equal.</summary>
    internal sealed class MessageReader : JsonTextReader
    {
        private readonly string text;
        private readonly bool mayHaveEscapedSurrogate;

        /// <summary>The index after the closing quote of the latest string or key.</summary>
        private int endIndex;

        private string exactString;

        public MessageReader(string text) : base(new StringReader(text))
        {
            this.text = text;
            mayHaveEscapedSurrogate = text.IndexOf(@"\ud", StringComparison.OrdinalIgnoreCase) >= 0;
            // By default, the reader rewrites strings that look like dates, and limits the depth to 64.
            DateParseHandling = DateParseHandling.None;
            MaxDepth = null;
        }

        public override object Value => exactString ?? base.Value;

        public override bool Read()
        {
            exactString = null;
            if (!base.Read()) return false;
            if (mayHaveEscapedSurrogate && (TokenType == JsonToken.String || TokenType == JsonToken.PropertyName))
            {
                // Each escape sequence of JSON has the same meaning here.
                exactString = Regex.Unescape(ReadStringLiteral());
            }
            return true;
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
