using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    public sealed class CallResult
    {
        internal CallResult(JToken result, long version)
        {
            Result = result ?? JValue.CreateNull();
            Version = version;
        }

        public JToken Result { get; }

        /// <summary>The object's version that the result reflects.</summary>
        public long Version { get; }

        /// <exception cref="JsonSerializationException">An integer type would get a fraction.</exception>
        public T ConvertTo<T>()
        {
            if (IntegerConverter.IsIntegerType(typeof(T))) IntegerConverter.RequireNoFraction(Result, typeof(T));
            if (Result is JValue) return Result.ToObject<T>();
            // Keys such as $id and $type are data.
            JsonSerializer serializer = JsonSerializer.CreateDefault();
            serializer.MetadataPropertyHandling = MetadataPropertyHandling.Ignore;
            serializer.Converters.Add(new IntegerConverter());
            return Result.ToObject<T>(serializer);
        }
    }

    /// <summary>One <c>ctx.emit(name, data)</c>.</summary>
    public sealed class ObjectEvent
    {
        internal ObjectEvent(long eventId, string name, JToken data)
        {
            EventId = eventId;
            Name = name;
            Data = data ?? JValue.CreateNull();
        }

        public long EventId { get; }
        public string Name { get; }
        public JToken Data { get; }
    }
}
