using System;
using System.Threading;
using System.Threading.Tasks;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>
    /// A copy of a view's value, kept current across failovers and reconnects until it is disposed. Updates change
    /// it on the client's <see cref="ClientOptions.CallbackContext"/>, so read it there, or else in a listener.
    /// </summary>
    public sealed class Watch : IDisposable
    {
        private readonly Action<Watch, JArray> onChange;
        private readonly Action<Watch> onDispose;
        private volatile bool isDisposed;

        internal Watch(JObject request, WatchOptions options, Action<Watch> onDispose)
        {
            this.onDispose = onDispose;
            Request = request;
            ObjectId = (string)request["object"];
            onChange = options.OnChange;
            OnError = options.OnError ?? (error => { throw error; });
        }

        /// <summary>Patches change it in place. Do not modify it, and copy what must outlast the next update.</summary>
        public JToken Value { get; private set; }

        /// <summary>The watched object. For a spatial view, the zone that has the caller's entity.</summary>
        public string ObjectId { get; internal set; }

        /// <summary>
        /// A committed version of the object at which the view had <see cref="Value"/>. For a spatial view, the frame's
        /// Unix time in milliseconds.
        /// </summary>
        public long Version { get; private set; }

        internal JObject Request { get; }
        internal Action<LeaseholdException> OnError { get; }

        /// <summary>Completes with the first value.</summary>
        internal TaskCompletionSource<Watch> Start { get; } =
            new TaskCompletionSource<Watch>(TaskCreationOptions.RunContinuationsAsynchronously);

        internal CancellationTokenSource StartTimer { get; set; }
        internal long RequestId { get; set; }
        internal EntityDecoder Decoder { get; set; }
        internal int RetryCount { get; set; }
        internal Problem LastProblem { get; set; }
        internal bool IsDisposed => isDisposed;

        /// <summary>Converts <see cref="Value"/> as <see cref="CallResult.ConvertTo"/> does.</summary>
        public T ConvertTo<T>() => new CallResult(Value, Version).ConvertTo<T>();

        public void Dispose()
        {
            isDisposed = true;
            onDispose(this);
        }

        /// <summary>Returns whether the value differs from the previous one.</summary>
        internal bool ApplySnapshot(JToken value, long version)
        {
            Version = version;
            if (JToken.DeepEquals(Value, value)) return false;
            Value = value;
            return true;
        }

        internal void ApplyPatch(JArray patch, long version)
        {
            Value = JsonPatch.ApplyPatch(Value, patch);
            Version = version;
        }

        internal void ReportChange(JArray patch) => onChange?.Invoke(this, patch);
    }
}
