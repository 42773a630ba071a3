using System.Collections.Generic;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Sends each signal at most once. The latest ones wait briefly while there is no connection.</summary>
    internal sealed class SignalSender
    {
        private const int MaxWaitingCount = 64;
        private const int MaxWaitMs = 2000;

        private readonly EventLoop loop;
        private readonly Connector connector;

        /// <summary>The members of each signal, by the time at which it was submitted.</summary>
        private readonly Queue<KeyValuePair<long, JObject>> waitingSignals = new Queue<KeyValuePair<long, JObject>>();

        public SignalSender(EventLoop loop, Connector connector)
        {
            this.loop = loop;
            this.connector = connector;
        }

        public void SendSignal(JObject members)
        {
            waitingSignals.Enqueue(new KeyValuePair<long, JObject>(loop.NowMs, members));
            if (waitingSignals.Count > MaxWaitingCount) waitingSignals.Dequeue();
            SendWaitingSignals();
        }

        public void SendWaitingSignals()
        {
            while (connector.Current != null && waitingSignals.Count > 0)
            {
                KeyValuePair<long, JObject> signal = waitingSignals.Dequeue();
                if (loop.NowMs - signal.Key <= MaxWaitMs) connector.Current.SendSignal(signal.Value);
            }
        }
    }
}
