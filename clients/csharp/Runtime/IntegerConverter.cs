using System;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Refuses a fraction for an integer or enumeration type, where Json.NET would round it.</summary>
    internal sealed class IntegerConverter : JsonConverter
    {
        public override bool CanWrite => false;

        internal static bool IsIntegerType(Type type)
        {
            TypeCode code = Type.GetTypeCode(Nullable.GetUnderlyingType(type) ?? type);
            return code >= TypeCode.SByte && code <= TypeCode.UInt64;
        }

        internal static void RequireNoFraction(JToken token, Type type)
        {
            if (token.Type == JTokenType.Float && (double)token % 1 != 0)
            {
                throw new JsonSerializationException($"{token} is not an integer, as {type} requires");
            }
        }

        public override bool CanConvert(Type objectType) => IsIntegerType(objectType);

        public override object ReadJson(JsonReader reader, Type objectType, object existingValue, JsonSerializer serializer)
        {
            JToken token = JToken.ReadFrom(reader);
            RequireNoFraction(token, objectType);
            return token.ToObject(objectType);
        }

        public override void WriteJson(JsonWriter writer, object value, JsonSerializer serializer) =>
            throw new NotSupportedException();
    }
}
