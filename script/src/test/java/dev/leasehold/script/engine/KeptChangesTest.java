package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which failures {@link StepResult#hasKeptChanges} counts. */
class KeptChangesTest {
  private static final Failure REFUSAL = new Failure(ErrorCode.REFUSED, "callee", "callee", null);

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | await wait(); write(); null.level
          true  | await wait(); write(); new Rules().fail()
          true  | const price = await reject().catch(() => null); write(); price.amount
          true  | try { await reject() } catch {} write(); new Rules().fail()
          true  | const early = reject(); early.catch(() => {}); await wait(); write(); await early
          true  | try { await wait(); write(); new Rules().fail() } finally { write() }
          true  | try { await reject() } catch { write() } write(); null.level
          false | write(); new Rules().fail()
          false | write(); await wait(); null.level
          false | try { await reject() } catch (error) { write(); throw error }
          false | try { await reject() } catch { write(); refuse('other') }
          false | try { await reject() } catch { write(); throw new Error('other') }
          false | try { await wait(); refuse('no') } finally { write() }
          false | try { await reject() } finally { await wait(); write() }
          false | await ctx.atomic(() => { write(); null.level })
          """)
  void countsOnlyChangesOutsideCleanups(boolean isCounted, String body) {
    String source =
        """
        class Rules { fail() { refuse('no') } }
        export default defineObject({ init: () => ({ level: 1 }), methods: { async run(ctx) {
          const write = () => ctx.state.level++, wait = () => ctx.sleep(1), reject = () => ctx.call('refuser/1', 'run');
          BODY
        } } });
        """;
    TestObject object =
        new TestObject(TestObject.compile(source.replace("BODY", body)), ReloadMode.NEVER);
    StepResult step = object.start("run");
    while (!step.hasReply()) {
      step =
          object.host.operations.getFirst().target().equals("refuser/1")
              ? object.rejectOperation(0, REFUSAL)
              : object.completeOperation(0);
    }
    assertThat(step.failure()).isNotNull();
    assertThat(step.hasKeptChanges()).isEqualTo(isCounted);
  }
}
