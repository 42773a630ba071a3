using System;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>The values of <see cref="LeaseholdException.Code"/>.</summary>
    public static class ErrorCodes
    {
        public const string Refused = "refused";
        public const string ScriptError = "script_error";
        public const string Unavailable = "unavailable";
        public const string Overloaded = "overloaded";
        public const string OutcomeUnknown = "outcome_unknown";
        public const string CallIdConflict = "call_id_conflict";
        public const string CallIdExpired = "call_id_expired";
        public const string InvalidRequest = "invalid_request";
        public const string Unauthenticated = "unauthenticated";
        public const string Forbidden = "forbidden";
        public const string NotFound = "not_found";
        public const string TooLarge = "too_large";
    }

    /// <summary>A call or subscription that failed, after any retries.</summary>
    public class LeaseholdException : Exception
    {
        private const string OtherAttemptsSuffix = "; another attempt with this call ID may take effect";

        internal LeaseholdException(Problem problem, string callId, bool isSuppliedId)
            : base($"{problem.Code}: {problem.Detail}" + (isSuppliedId && !problem.IsFinalOutcome ? OtherAttemptsSuffix : ""))
        {
            Code = problem.Code;
            Reason = problem.Reason;
            CallId = callId;
            IsRetrySafe = problem.IsRetrySafe;
            IsFinal = isSuppliedId ? problem.IsFinalOutcome : Code != ErrorCodes.OutcomeUnknown;
        }

        /// <summary>After <c>outcome_unknown</c>, repeat the call with its ID to learn the outcome.</summary>
        public string Code { get; }

        /// <summary>A script's or the server's reason, such as <c>revoked</c>; otherwise null.</summary>
        public string Reason { get; }

        /// <summary>Null if no ID was given and the call was never sent.</summary>
        public string CallId { get; }

        /// <summary>This attempt did not start the handler, so a retry runs once the cause is repaired.</summary>
        public bool IsRetrySafe { get; }

        /// <summary>Whether this is the outcome of every attempt with the ID. If not, one may take effect.</summary>
        public bool IsFinal { get; }
    }

    /// <summary>A call that a game rule or an exchange refused, by <c>refuse(reason, details)</c>.</summary>
    public sealed class RefusedException : LeaseholdException
    {
        internal RefusedException(Problem problem, string callId, bool isSuppliedId) : base(problem, callId, isSuppliedId)
        {
            Details = problem.Details ?? JValue.CreateNull();
        }

        public JToken Details { get; }
    }

    /// <summary>An RFC 9457 problem document.</summary>
    internal sealed class Problem
    {
        public Problem(string code, string detail)
        {
            Code = code;
            Detail = detail;
        }

        public string Code { get; }
        public string Detail { get; }
        public string Reason { get; private set; }
        public JToken Details { get; private set; }
        public bool IsRetrySafe { get; private set; }

        public bool IsRetryable =>
            Code == ErrorCodes.Unavailable || Code == ErrorCodes.Overloaded || Code == ErrorCodes.OutcomeUnknown;

        /// <summary>Whether this holds for every attempt with the call ID, and not only for one.</summary>
        public bool IsFinalOutcome =>
            !IsRetrySafe && (Code == ErrorCodes.Refused || Code == ErrorCodes.ScriptError || Code == ErrorCodes.CallIdConflict);

        /// <summary>Returns null if <paramref name="message"/> has no error.</summary>
        public static Problem ReadError(JObject message)
        {
            var error = message["error"] as JObject;
            if (error == null) return null;
            return new Problem((string)error["code"], (string)error["detail"])
            {
                Reason = (string)error["reason"],
                Details = error["details"],
                IsRetrySafe = (bool?)error["retrySafe"] ?? false,
            };
        }

        public LeaseholdException CreateException(string callId = null, bool isSuppliedId = false) =>
            Code == ErrorCodes.Refused
                ? new RefusedException(this, callId, isSuppliedId)
                : new LeaseholdException(this, callId, isSuppliedId);
    }
}
