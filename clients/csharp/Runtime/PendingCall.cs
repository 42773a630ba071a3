using System;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>A call from its submission to its final outcome, across attempts.</summary>
    internal sealed class PendingCall
    {
        private const int MaxArgumentBytes = 1 << 20;
        private const int MaxArgumentDepth = 64;
        private const int MaxNameLength = 256;
        private static readonly Encoding StrictUtf8 = new UTF8Encoding(false, throwOnInvalidBytes: true);

        private readonly JObject request;
        private bool mayReplaceCallId;

        /// <summary>
        /// Serializes <paramref name="args"/>, so that later changes to it do not affect a retry. Limits are checked
        /// here because the server cannot attribute a message far beyond them to its request.
        /// </summary>
        public PendingCall(string objectId, string method, object args, CallOptions options)
        {
            if (new[] { objectId, method, options.CallId, options.Caller }.Any(name => name?.Length > MaxNameLength))
            {
                throw CreateInvalidRequest($"objectId, method, CallId or Caller exceeds {MaxNameLength} characters");
            }
            RequireEncodable(objectId, method, options.CallId, options.Caller);
            request = new JObject { ["object"] = objectId, ["method"] = method, ["args"] = SerializeArguments(args) };
            IsSuppliedId = options.CallId != null;
            mayReplaceCallId = !IsSuppliedId;
            if (IsSuppliedId) request["callId"] = options.CallId;
            if (options.Caller != null) request["caller"] = options.Caller;
        }

        public TaskCompletionSource<CallResult> Outcome { get; } =
            new TaskCompletionSource<CallResult>(TaskCreationOptions.RunContinuationsAsynchronously);

        /// <summary>Whether the application chose the call ID, so that others may have sent it too.</summary>
        public bool IsSuppliedId { get; }

        public long SequenceNumber { get; set; }
        public CancellationTokenSource TimeoutTimer { get; set; }

        /// <summary>Whether an attempt on the current connection has no response yet.</summary>
        public bool IsInFlight { get; set; }

        /// <summary>Whether a finished attempt may have been executed.</summary>
        public bool IsPossiblyExecuted { get; set; }

        public int RetryCount { get; set; }
        public Problem LastProblem { get; set; }
        public string CallId => (string)request["callId"];

        /// <summary>Equal for a call and its repetitions by the application.</summary>
        public string Key => (string)request["object"] + " " + CallId;

        /// <summary>
        /// Makes the next attempt generate a new ID, once, and only if no attempt can have used the generated one.
        /// </summary>
        public bool TryDiscardCallId()
        {
            if (!mayReplaceCallId || IsPossiblyExecuted) return false;
            mayReplaceCallId = false;
            return request.Remove("callId");
        }

        /// <summary>Returns the members of the request that watches a view. It has the limits of a call.</summary>
        /// <summary>Returns the members of a request without a call ID, with <c>name</c> as <c>nameMember</c>.</summary>
        public static JObject CreateRequest(string objectId, string nameMember, string name, object args, string caller)
        {
            JObject members = new PendingCall(objectId, name, args, new CallOptions { Caller = caller }).request;
            members.Remove("method");
            members[nameMember] = name;
            return members;
        }

        /// <summary>Returns the next attempt's request. The first attempt fixes the call ID.</summary>
        public JObject StartAttempt(long serverTimeMs)
        {
            IsInFlight = true;
            if (CallId == null) request["callId"] = GenerateUuidV7(serverTimeMs);
            return request;
        }

        /// <summary>UTF-8 would replace an unpaired surrogate, which makes different names equal.</summary>
        public static void RequireEncodable(params string[] names)
        {
            try
            {
                foreach (string name in names) StrictUtf8.GetByteCount(name ?? "");
            }
            catch (EncoderFallbackException)
            {
                throw CreateInvalidRequest("objectId, method, CallId or Caller has an unpaired surrogate");
            }
        }

        private static JRaw SerializeArguments(object args)
        {
            try
            {
                JToken value = args == null ? new JObject() : args as JToken ?? JToken.FromObject(args);
                ValidateValue(value, MaxArgumentDepth);
                var output = new StringWriter(CultureInfo.InvariantCulture);
                value.WriteTo(new ArgumentWriter(output));
                string json = output.ToString();
                if (StrictUtf8.GetByteCount(json) <= MaxArgumentBytes) return new JRaw(json);
            }
            catch (Exception error) when (error is JsonException || error is EncoderFallbackException || error is OverflowException)
            {
                throw CreateInvalidRequest($"args cannot be serialized as JSON: {error.Message}");
            }
            throw new Problem(ErrorCodes.TooLarge, $"args exceed {MaxArgumentBytes} bytes").CreateException();
        }

        /// <summary>The serializer would silently send a non-finite number as a string.</summary>
        private static void ValidateValue(JToken value, int remainingDepth)
        {
            if (value.Type == JTokenType.Float && (double.IsNaN((double)value) || double.IsInfinity((double)value)))
            {
                throw CreateInvalidRequest($"argument '{value.Path}' ({(double)value}) is not a finite number");
            }
            object number = (value as JValue)?.Value;
            if ((number is long || number is ulong || number is decimal) && IsInexactInteger(Convert.ToDecimal(number)))
            {
                throw CreateInvalidRequest($"argument '{value.Path}' ({value}) would be rounded to a double; send it as a string");
            }
            if ((value is JObject || value is JArray) && --remainingDepth < 0)
            {
                throw CreateInvalidRequest($"args are nested deeper than {MaxArgumentDepth} levels");
            }
            foreach (JToken child in value.Children()) ValidateValue(child, remainingDepth);
        }

        /// <summary>The server cannot tell some of these integers from a double as JavaScript prints it.</summary>
        private static bool IsInexactInteger(decimal value)
        {
            const long maxSignificand = 1L << 53;
            decimal significand = Math.Abs(decimal.Truncate(value));
            if (significand != Math.Abs(value)) return false;
            while (significand > maxSignificand && significand % 2 == 0) significand /= 2;
            return significand > maxSignificand;
        }

        private static LeaseholdException CreateInvalidRequest(string detail) =>
            new Problem(ErrorCodes.InvalidRequest, detail).CreateException();

        private static string GenerateUuidV7(long timestampMs)
        {
            // After the version digit, a UUIDv4 has the same layout: random bits and the variant.
            string randomSuffix = Guid.NewGuid().ToString("D").Substring(15);
            return timestampMs.ToString("x12").Insert(8, "-") + "-7" + randomSuffix;
        }
    }
}
