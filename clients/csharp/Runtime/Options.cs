using System;
using System.Threading;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>The client reads these values once, in its constructor.</summary>
    public sealed class ClientOptions
    {
        /// <summary>The total time for all attempts of a call, or for the start of a subscription or watch.</summary>
        public TimeSpan Timeout { get; set; } = TimeSpan.FromSeconds(30);

        /// <summary>Another worker is tried once a response is due and four intervals pass in silence.</summary>
        public TimeSpan PingInterval { get; set; } = TimeSpan.FromMilliseconds(150);

        /// <summary>
        /// Runs listeners and the token function, and must keep their order. The default is the creating thread's,
        /// such as Unity's main thread. If null, listeners run one at a time on the thread pool.
        /// </summary>
        public SynchronizationContext CallbackContext { get; set; } = SynchronizationContext.Current;

        /// <summary>Gets the worker's URL when a connection has been authenticated.</summary>
        public Action<string> OnConnected { get; set; }

        /// <summary>Gets the worker's URL when that connection is lost.</summary>
        public Action<string> OnDisconnected { get; set; }

        /// <summary>Gets some of the signals' refusals, such as that of a misspelled name. By default they are logged.</summary>
        public Action<LeaseholdException> OnSignalError { get; set; }

        internal Func<long> GetWallTimeMs { get; set; } = () => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();
    }

    public sealed class CallOptions
    {
        /// <summary>By default the client generates a UUIDv7 from the server's time.</summary>
        public string CallId { get; set; }

        /// <summary>The caller on whose behalf a service or admin token acts.</summary>
        public string Caller { get; set; }

        /// <summary>Replaces <see cref="ClientOptions.Timeout"/>.</summary>
        public TimeSpan? Timeout { get; set; }
    }

    public sealed class WatchOptions
    {
        /// <summary>The caller on whose behalf a service or admin token watches.</summary>
        public string Caller { get; set; }

        /// <summary>
        /// Runs for the first value and each different one. It also gets the JSON Patch (RFC 6902) that was applied,
        /// or null after a snapshot.
        /// </summary>
        public Action<Watch, JArray> OnChange { get; set; }

        /// <summary>The watch has ended, for example because the view refused. By default the error is logged.</summary>
        public Action<LeaseholdException> OnError { get; set; }
    }

    /// <summary>Events and gaps cover every event ID once and in order, except other players' private events.</summary>
    public sealed class SubscribeOptions
    {
        /// <summary>Starts at event <c>After + 1</c> instead of the object's next event.</summary>
        public long? After { get; set; }

        /// <summary>Required.</summary>
        public Action<ObjectEvent> OnEvent { get; set; }

        /// <summary>Required. Gets the first and last ID of missed events; query the current state.</summary>
        public Action<long, long> OnGap { get; set; }

        /// <summary>The subscription has ended, for example by revocation. By default the error is logged.</summary>
        public Action<LeaseholdException> OnError { get; set; }
    }
}
