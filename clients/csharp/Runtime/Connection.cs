using System;
using System.Collections.Generic;
using System.Globalization;
using System.IO;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Is not called after <see cref="Connection.Close"/>.</summary>
    internal interface IConnectionListener
    {
        void OnOpen(Connection connection);

        /// <summary>Called before each message, and for each part of one.</summary>
        void OnInput(Connection connection);

        /// <summary>Called in each ping interval while a response is due.</summary>
        void OnSilence(Connection connection, long intervalCount);

        void OnNotification(JObject notification);

        void OnFailure(Connection connection, string description);
    }

    /// <summary>One WebSocket to one worker: matches responses to requests and measures the worker's silence.</summary>
    internal sealed class Connection
    {
        private const int PingAfterIntervals = 2;

        /// <summary>While a call waits, each answered ping doubles the time to the next, up to about 2 s.</summary>
        private const int MaxGraceIntervals = 12;

        private const int IdlePingAfterMs = 2000;
        private const int MaxRoundTripMs = 2000;

        /// <summary>The round trip is a decaying maximum, so that one fast response does not hide a link's jitter.</summary>
        private const double RoundTripDecay = 0.75;

        /// <summary>A ping waits behind the requests that were sent before it. This is 256 kbit/s.</summary>
        private const int MinUploadBytesPerMs = 32;

        /// <summary>Pings at these distances report an upload's progress, so later data excuses no silence.</summary>
        private const int PingAfterBytes = 16384;

        /// <summary>Signals are dropped while the worker has not confirmed this much, because they would arrive late.</summary>
        private const int MaxUnconfirmedBytes = 1 << 20;

        /// <summary>Small, so that a slow download is not taken for silence.</summary>
        private const int ReceiveBufferBytes = 8192;

        private sealed class PendingRequest
        {
            public Action<JObject> Handler;

            /// <summary>Whether the worker answers without waiting for an object.</summary>
            public bool IsImmediate;

            public long SentAtMs;

            /// <summary>The length of this request and all earlier ones.</summary>
            public long EndOffset;
        }

        private readonly EventLoop loop;
        private readonly IConnectionListener listener;
        private readonly double pingIntervalMs;
        private readonly ClientWebSocket socket = new ClientWebSocket();
        private readonly CancellationTokenSource lifetime = new CancellationTokenSource();
        private readonly Dictionary<long, PendingRequest> requests = new Dictionary<long, PendingRequest>();

        /// <summary>The head is being sent. A WebSocket permits one send at a time.</summary>
        private readonly Queue<byte[]> sendQueue = new Queue<byte[]>();

        /// <summary>The <see cref="sentBytes"/> before each unanswered ping.</summary>
        private readonly Queue<long> pingOffsets = new Queue<long>();

        private long nextRequestId = 1;
        private int silentIntervalCount;

        /// <summary>The intervals after a message that do not count as silence. A new request ends them.</summary>
        private int graceIntervalCount;

        private double idleMs;
        private long lastPingOffset;
        private long roundTripMs;
        private long sentBytes;

        /// <summary>The part of <see cref="sentBytes"/> that the worker is known to have read.</summary>
        private long confirmedBytes;

        public Connection(EventLoop loop, int urlIndex, Uri uri, double pingIntervalMs, IConnectionListener listener)
        {
            this.loop = loop;
            this.listener = listener;
            this.pingIntervalMs = pingIntervalMs;
            UrlIndex = urlIndex;
            loop.Post(() => RunSocket(uri));
        }

        public int UrlIndex { get; }

        private bool IsClosed => lifetime.IsCancellationRequested;

        /// <param name="handler">Gets the response. Dropped if the connection fails.</param>
        /// <returns>The request's ID.</returns>
        public long SendRequest(string op, JObject members, Action<JObject> handler = null)
        {
            long id = nextRequestId++;
            if (IsClosed) return id;
            if (op != "ping") EndGrace();
            var request = new JObject(new JProperty("id", id), new JProperty("op", op), members.Properties());
            byte[] bytes = Encoding.UTF8.GetBytes(request.ToString(Formatting.None));
            requests[id] = new PendingRequest
            {
                Handler = handler,
                IsImmediate = op == "ping" || op == "authenticate",
                SentAtMs = loop.NowMs,
                EndOffset = sentBytes + bytes.Length,
            };
            SendBytes(bytes);
            return id;
        }

        public void SendSignal(JObject members)
        {
            if (IsClosed || sentBytes - confirmedBytes > MaxUnconfirmedBytes) return;
            var request = new JObject(new JProperty("op", "signal"), members.Properties());
            SendBytes(Encoding.UTF8.GetBytes(request.ToString(Formatting.None)));
        }

        private void SendBytes(byte[] bytes)
        {
            sentBytes += bytes.Length;
            sendQueue.Enqueue(bytes);
            if (sendQueue.Count == 1) loop.Post(DrainSendQueue);
            if (sentBytes - Math.Max(confirmedBytes, lastPingOffset) > PingAfterBytes) SendPing();
        }

        /// <summary>Skips the closing handshake, which a silent worker would not complete.</summary>
        public void Close()
        {
            if (IsClosed) return;
            lifetime.Cancel();
            socket.Dispose();
        }

        private async void RunSocket(Uri uri)
        {
            try
            {
                // The lookup of a proxy can block.
                await Task.Run(() => socket.ConnectAsync(uri, lifetime.Token));
                if (IsClosed) return;
                loop.Schedule(pingIntervalMs, CheckLiveness);
                listener.OnOpen(this);
                await ReceiveMessagesAsync();
            }
            catch (Exception error)
            {
                ReportFailure(error.GetBaseException().Message);
            }
        }

        private async void DrainSendQueue()
        {
            try
            {
                while (sendQueue.Count > 0)
                {
                    var bytes = new ArraySegment<byte>(sendQueue.Peek());
                    await socket.SendAsync(bytes, WebSocketMessageType.Text, true, lifetime.Token);
                    sendQueue.Dequeue();
                }
            }
            catch (Exception error)
            {
                ReportFailure(error.GetBaseException().Message);
            }
        }

        private async Task ReceiveMessagesAsync()
        {
            var buffer = new byte[ReceiveBufferBytes];
            var message = new MemoryStream();
            while (!IsClosed)
            {
                WebSocketReceiveResult part = await socket.ReceiveAsync(new ArraySegment<byte>(buffer), lifetime.Token);
                if (part.MessageType == WebSocketMessageType.Close)
                {
                    ReportFailure($"closed with code {(int?)part.CloseStatus} {part.CloseStatusDescription}");
                }
                if (IsClosed) return;
                silentIntervalCount = -graceIntervalCount;
                idleMs = 0;
                listener.OnInput(this);
                message.Write(buffer, 0, part.Count);
                if (!part.EndOfMessage) continue;
                if (part.MessageType == WebSocketMessageType.Binary) DispatchMessage(ParseUpdate(message.ToArray()));
                else DispatchText(Encoding.UTF8.GetString(message.GetBuffer(), 0, (int)message.Length));
                message = new MemoryStream();
                // Reads of buffered input complete synchronously, and would starve the loop's other work.
                await Task.Yield();
            }
        }

        /// <summary>Mono's WebSocket needs a thread handoff for each message, so the client accepts arrays of them.</summary>
        private void DispatchText(string text)
        {
            var reader = new MessageReader(text);
            while (!IsClosed && reader.Read())
            {
                if (reader.TokenType == JsonToken.StartObject) DispatchMessage(JObject.Load(reader));
            }
        }

        /// <summary>A binary update has a marker, the length and text of the watch's ID, and the changes.</summary>
        private static JObject ParseUpdate(byte[] message)
        {
            var changes = new byte[message.Length - 2 - message[1]];
            Array.Copy(message, 2 + message[1], changes, 0, changes.Length);
            long watchId = long.Parse(Encoding.UTF8.GetString(message, 2, message[1]), CultureInfo.InvariantCulture);
            return new JObject { ["watch"] = watchId, ["changes"] = changes };
        }

        private void DispatchMessage(JObject message)
        {
            if (message["id"] == null)
            {
                listener.OnNotification(message);
                return;
            }
            long id = (long?)message["id"] ?? 0;
            if (!requests.TryGetValue(id, out PendingRequest request)) return;
            requests.Remove(id);
            confirmedBytes = Math.Max(confirmedBytes, request.EndOffset);
            long peakMs = Math.Max(loop.NowMs - request.SentAtMs, (long)(RoundTripDecay * roundTripMs));
            roundTripMs = Math.Min(peakMs, request.IsImmediate ? MaxRoundTripMs : roundTripMs);
            request.Handler?.Invoke(message);
        }

        /// <summary>Counts intervals rather than elapsed time, so a suspended application fails no connection.</summary>
        private void CheckLiveness()
        {
            if (IsClosed) return;
            loop.Schedule(pingIntervalMs, CheckLiveness);
            if (requests.Count == 0)
            {
                EndGrace();
                idleMs += pingIntervalMs;
                if (idleMs >= IdlePingAfterMs) SendPing();
                return;
            }
            if (++silentIntervalCount >= PingAfterIntervals && pingOffsets.Count == 0)
            {
                graceIntervalCount = Math.Min(2 * graceIntervalCount + PingAfterIntervals, MaxGraceIntervals);
                SendPing();
            }
            long uploadBytes = Math.Max(0, (pingOffsets.Count == 0 ? sentBytes : pingOffsets.Peek()) - confirmedBytes);
            long transferMs = 2 * roundTripMs + uploadBytes / MinUploadBytesPerMs;
            listener.OnSilence(this, silentIntervalCount - (long)(transferMs / pingIntervalMs));
        }

        private void EndGrace()
        {
            graceIntervalCount = 0;
            silentIntervalCount = Math.Max(0, silentIntervalCount);
        }

        private void SendPing()
        {
            lastPingOffset = sentBytes;
            pingOffsets.Enqueue(sentBytes);
            SendRequest("ping", new JObject(), _ => pingOffsets.Dequeue());
        }

        private void ReportFailure(string description)
        {
            if (IsClosed) return;
            Close();
            listener.OnFailure(this, description);
        }
    }
}
