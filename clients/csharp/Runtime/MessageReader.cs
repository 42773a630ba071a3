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
        private readonly string text;
        private readonly bool mayHaveEscapedSurrogate;

        /// <summary>The index after the latest string, key or number.</summary>
        private int endIndex;

        private object exactValue;

        public MessageReader(string text) : base(new StringReader(text))
        {
            this.text = text;
            mayHaveEscapedSurrogate = MayHaveEscapedSurrogate(text);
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
                int startIndex = SkipString();
                // Each escape sequence of JSON has the same meaning here.
                if (mayHaveEscapedSurrogate) exactValue = Regex.Unescape(text.Substring(startIndex, endIndex - 1 - startIndex));
            }
            else if (TokenType == JsonToken.Integer || TokenType == JsonToken.Float)
            {
                int startIndex = SkipNumber();
                if (TokenType == JsonToken.Float) exactValue = DoubleParser.ParseLiteral(text.Substring(startIndex, endIndex - startIndex));
            }
            return true;
        }

        /// <summary>Mono searches for a character many times faster than for a string.</summary>
        private static bool MayHaveEscapedSurrogate(string text)
        {
            for (int index = text.IndexOf('\\'); index >= 0 && index + 2 < text.Length; index = text.IndexOf('\\', index + 2))
            {
                if (text[index + 1] == 'u' && char.ToLowerInvariant(text[index + 2]) == 'd') return true;
            }
            return false;
        }

        private static bool IsNumberStart(char character) => (character >= '0' && character <= '9') || character == '-';

        /// <summary>Advances past the next number, and returns the index of its first character.</summary>
        private int SkipNumber()
        {
            int startIndex = endIndex;
            while (!IsNumberStart(text[startIndex])) startIndex++;
            int index = startIndex;
            for (; index < text.Length; index++)
            {
                char character = text[index];
                if (!IsNumberStart(character) && character != '.' && character != 'e' && character != 'E' && character != '+') break;
            }
            endIndex = index;
            return startIndex;
        }

        /// <summary>Advances past the next string or key, and returns the index after its opening quote.</summary>
        private int SkipString()
        {
            while (text[endIndex] != '"') endIndex++;
            int startIndex = endIndex + 1;
            int index = startIndex;
            while (text[index] != '"') index += text[index] == '\\' ? 2 : 1;
            endIndex = index + 1;
            return startIndex;
        }
    }
}
