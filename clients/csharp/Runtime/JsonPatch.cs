using System.Globalization;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Applies the operations of JSON Patch (RFC 6902) that views use: add, remove and replace.</summary>
    internal static class JsonPatch
    {
        /// <summary>Changes <paramref name="document"/> in place, and returns it or its replacement.</summary>
        public static JToken ApplyPatch(JToken document, JArray patch)
        {
            foreach (JToken operation in patch)
            {
                string[] tokens = ((string)operation["path"]).Split('/');
                JToken value = operation["value"]?.DeepClone();
                if (tokens.Length == 1)
                {
                    document = value;
                    continue;
                }
                JToken parent = document;
                for (int index = 1; index < tokens.Length - 1; index++) parent = parent[ParseKey(parent, tokens[index])];
                ApplyOperation((string)operation["op"], parent, ParseKey(parent, tokens[tokens.Length - 1]), value);
            }
            return document;
        }

        private static object ParseKey(JToken container, string token)
        {
            if (container is JArray) return int.Parse(token, CultureInfo.InvariantCulture);
            return token.Replace("~1", "/").Replace("~0", "~");
        }

        private static void ApplyOperation(string name, JToken parent, object key, JToken value)
        {
            var array = parent as JArray;
            if (name == "remove" && array != null) array.RemoveAt((int)key);
            else if (name == "remove") ((JObject)parent).Remove((string)key);
            else if (name == "add" && array != null) array.Insert((int)key, value);
            else parent[key] = value;
        }
    }
}
