// Hosts that let a StepPassed end them, without leave().
#include <latch>

#include "checkpoint/toy_run.hpp"
#include "exchange/group/wire.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;

/// Loses all of the streams' messages to a peer from the given one on, as a link that is reset would.
class Losing final : public Transport {
 public:
  Losing(Transport& inner, group::Sequence first_lost) : inner_(inner), first_lost_(first_lost) {}

  Rank rank() const override { return inner_.rank(); }
  const Machines& machines() const override { return inner_.machines(); }
  std::size_t backlog(Rank to) const override { return inner_.backlog(to); }
  void poll(Receiver& receiver) override { inner_.poll(receiver); }
  void wait(Duration limit, bool spin) override { inner_.wait(limit, spin); }
  void wake() override { inner_.wake(); }
  void send(Rank to, std::span<const ByteView> parts) override {
    Bytes bytes;
    for (const ByteView part : parts) ByteWriter(bytes).raw(part);
    const group::Header header = group::unseal(bytes, 0, rank(), to).value().header;
    if (header.kind == group::Kind::last_fragment &&
        header.stream == group::collective_stream(Channel::main)) {
      last = header.sequence;
      if (last >= first_lost_) return;
    }
    inner_.send(to, parts);
  }

  group::Sequence last = 0;

 private:
  Transport& inner_;
  group::Sequence first_lost_;
};

class PassedStep : public ToyRun {
 protected:
  void SetUp() override { finish(2, 1, 40); }

  void ask_for_passed_step(Communicator& communicator) {
    const RunOptions options{folder(), placement_for(2), model.interval_steps, 20};
    Toy toy(model, options.placement, &communicator);
    RunObserver silent;
    EXPECT_THROW(run(toy, communicator, disk, options, silent), StepPassed) << communicator.rank();
  }

  /// Gives the number of rank 0's last message.
  group::Sequence start(group::Sequence first_lost) {
    group::Sequence last = 0;
    run_ranks(make_machines(2), [&](Transport& inner) {
      Losing transport(inner, inner.rank() == 0 ? first_lost : ~0U);
      {
        Communicator communicator(transport, scheduler, {.timeout = 10s});
        ask_for_passed_step(communicator);
      }
      if (inner.rank() == 0) last = transport.last;
    });
    return last;
  }
};

TEST_F(PassedStep, ReachesAPeerThatHasLostTheLastMessage) { start(start(~0U)); }

TEST_F(PassedStep, IsNoLongerTheCauseOfAnEndOnceTheHostHasGoneOn) {
  run_ranks(make_machines(2), [&](Transport& transport) {
    Communicator communicator(transport, scheduler, {.timeout = 10s});
    ask_for_passed_step(communicator);
    communicator.barrier(Channel::main);
    if (communicator.rank() == 0) return;
    scheduler.sleep(100ms);
    EXPECT_FALSE(communicator.liveness().failed);
  });
}

TEST_F(PassedStep, IsNotGivenAsTheCauseOfALaterExitToAPeerThatHasCaughtIt) {
  std::latch has_caught(2);
  run_ranks(make_machines(2), [&](Transport& transport) {
    Communicator communicator(transport, scheduler, {.timeout = 60s});
    ask_for_passed_step(communicator);
    has_caught.arrive_and_wait();
    if (communicator.rank() == 0) return;
    const auto is_fault = testing::Field(&PeerAborted::code, exit_status_of(Fault("")));
    const auto names_exit = testing::Property(&PeerAborted::what, testing::HasSubstr("without leave()"));
    EXPECT_THAT([&] { communicator.barrier(Channel::main); },
                testing::Throws<PeerAborted>(testing::AllOf(is_fault, names_exit)));
  });
}

}  // namespace
}  // namespace spikemux::test
