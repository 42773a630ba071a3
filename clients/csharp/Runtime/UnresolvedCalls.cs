using System.Collections.Specialized;

namespace Leasehold
{
    /// <summary>The latest calls that ended with <c>outcome_unknown</c>, and that the application may repeat.</summary>
    internal sealed class UnresolvedCalls
    {
        private const int MaxKeyCount = 10000;

        /// <summary>Oldest first.</summary>
        private readonly OrderedDictionary keys = new OrderedDictionary();

        public bool Contains(PendingCall call) => keys.Contains(call.Key);

        public void RecordOutcome(PendingCall call, bool isUnknown)
        {
            if (isUnknown) keys[call.Key] = null;
            else if (Contains(call)) keys.Remove(call.Key);
            if (keys.Count > MaxKeyCount) keys.RemoveAt(0);
        }
    }
}
