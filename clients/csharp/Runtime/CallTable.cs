using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Sends each unfinished call, always with the same ID, until it has a final outcome.</summary>
    internal sealed class CallTable
    {
        private readonly EventLoop loop;
        private readonly Connector connector;
        private readonly Backoff backoff = new Backoff();

        /// <summary>In submission order, which is also the order of resending.</summary>
        private readonly SortedDictionary<long, PendingCall> calls = new SortedDictionary<long, PendingCall>();

        private long nextSequenceNumber;

        /// <summary>The subject of the token that was accepted last.</summary>
        private string subject;

        /// <summary>The server's wall clock minus the local monotonic clock.</summary>
        private long serverClockOffsetMs;

        public CallTable(EventLoop loop, Connector connector)
        {
            this.loop = loop;
            this.connector = connector;
        }

        public void StartCall(PendingCall call, double timeoutMs)
        {
            call.SequenceNumber = nextSequenceNumber++;
            call.TimeoutTimer = loop.Schedule(timeoutMs, () =>
            {
                Problem last = call.LastProblem ?? new Problem(ErrorCodes.Unavailable, connector.LastFailure);
                AbandonCall(call, new Problem(last.Code, $"timed out after {timeoutMs} ms; last error: {last.Detail}"));
            });
            calls.Add(call.SequenceNumber, call);
            SendCall(call);
        }

        public void SuspendCalls()
        {
            foreach (PendingCall call in calls.Values)
            {
                call.IsPossiblyExecuted |= call.IsInFlight;
                call.IsInFlight = false;
            }
        }

        public void ResumeCalls(string newSubject, long serverTimeMs)
        {
            serverClockOffsetMs = serverTimeMs - loop.NowMs;
            foreach (PendingCall call in calls.Values.ToList())
            {
                // A call ID is scoped to its caller, so a retry under another subject would run a second time.
                if (newSubject != subject && call.IsPossiblyExecuted)
                {
                    string detail = $"the token's subject changed from {subject} to {newSubject}";
                    FailCall(call, new Problem(ErrorCodes.OutcomeUnknown, detail));
                }
                else
                {
                    SendCall(call);
                }
            }
            subject = newSubject;
        }

        public void AbandonCalls(Problem problem)
        {
            foreach (PendingCall call in calls.Values.ToList()) AbandonCall(call, problem);
        }

        private void SendCall(PendingCall call)
        {
            if (connector.Current == null || call.IsInFlight || call.Outcome.Task.IsCompleted) return;
            JObject request = call.StartAttempt(serverClockOffsetMs + loop.NowMs);
            connector.Current.SendRequest("call", request, response => HandleResponse(call, response));
        }

        private void HandleResponse(PendingCall call, JObject response)
        {
            call.IsInFlight = false;
            Problem problem = Problem.ReadError(response);
            if (problem == null)
            {
                call.Outcome.TrySetResult(new CallResult(response["result"], (long)response["version"]));
                RemoveCall(call);
                return;
            }
            call.LastProblem = problem;
            call.IsPossiblyExecuted |= problem.Code == ErrorCodes.OutcomeUnknown;
            if (connector.ReconnectIfNeeded(problem)) return;
            if (problem.Code == ErrorCodes.CallIdExpired || (problem.IsRetrySafe && call.IsPossiblyExecuted))
            {
                AbandonCall(call, problem);
            }
            else if (problem.IsRetryable)
            {
                loop.Schedule(backoff.ComputeDelayMs(call.RetryCount++), () => SendCall(call));
            }
            else
            {
                FailCall(call, problem);
            }
        }

        /// <summary>Fails with <paramref name="problem"/>, unless that would wrongly deny an execution.</summary>
        private void AbandonCall(PendingCall call, Problem problem)
        {
            bool isUnknown = call.IsInFlight || call.IsPossiblyExecuted;
            FailCall(call, isUnknown ? new Problem(ErrorCodes.OutcomeUnknown, problem.Detail) : problem);
        }

        private void FailCall(PendingCall call, Problem problem)
        {
            call.Outcome.TrySetException(problem.CreateException(call.CallId));
            RemoveCall(call);
        }

        private void RemoveCall(PendingCall call)
        {
            call.TimeoutTimer.Cancel();
            calls.Remove(call.SequenceNumber);
        }
    }
}
