// One process as a member of the group: its parts joined under one lock, and the calls that block.
#pragma once

#include <atomic>
#include <functional>
#include <span>

#include "exchange/group/plan.hpp"
#include "exchange/group/pump.hpp"
#include "exchange/group/streams.hpp"
#include "exchange/group/verdict_spreader.hpp"
#include "exchange/group/watch.hpp"
#include "exchange/save_guard.hpp"
#include "spikemux/witness.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::group {

class Member final : Pump::Client, Roster::Listener {
 public:
  Member(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options);
  ~Member() override;

  Rank rank() const { return roster_.rank(); }
  const Machines& machines() const { return transport_.machines(); }
  Scheduler& scheduler() const { return scheduler_; }
  const CommunicatorOptions& options() const { return options_; }
  const Layout& layout() const { return layout_; }
  bool can_be_shut_out() const { return transport_.can_be_shut_out(); }
  /// The route of collectives.
  const RoutePlan& plan() const { return plan_; }

  /// Makes all calls belong to an epoch that is later than `floor` and that this process has not joined.
  /// Returns it.
  Epoch enter(Epoch floor);
  RollCall remembered() const;
  /// After the entered epoch's roll call. Fails this process instead if that shows it to have been replaced.
  void consent(const RollCall& roll);
  /// After a barrier, which showed that all have consented.
  void confirm_joined(const Launchers& launchers);
  void end_epoch();
  void allow_departures();
  /// After a barrier that showed that all are leaving. Returns when the neighbours know, or seem gone.
  void finish();
  bool has_finished() const;
  void abort(int code, const std::string& reason);
  /// For an error that the application may catch: abort() comes only if this is destroyed before its next
  /// wait.
  void abort_unless_going_on(int code, const std::string& reason);

  /// Throws what any blocking call would. Returns the epoch.
  Epoch check() const;
  void send(StreamId stream, Rank to, ByteView message);
  /// Waits for one message from each transfer's peer, and replaces `messages` with them.
  void receive(StreamId stream, std::span<const Transfer> from, std::span<Bytes> messages);
  /// What the main channel's receive() does beside waiting.
  struct FrameRelay {
    std::function<std::span<const Transfer>()> senders;  ///< Whose spike frames it waits for.
    std::function<void()> relay;                         ///< Once one has come.
  };
  /// By the main channel's task. Null ends it.
  void set_frame_relay(const FrameRelay* relay) { frame_relay_ = relay; }
  /// Whether a message from any of `from` has come. With `wait` it blocks until then. Otherwise the task may
  /// go back to its work, but counts as blocked on the first `needed` of them until it has taken their
  /// messages.
  bool expect(StreamId stream, std::span<const Transfer> from, std::size_t needed, bool wait);
  /// From any thread. The present or next expect() that waits for a spike frame returns without one.
  void interrupt_wait_for_frames();
  /// By the main channel's task. Such a wait also ends soon after one of these has thrown. Null ends that.
  void set_watched_workers(const Workers* workers) { watched_workers_ = workers; }
  /// Replaces `message` by one that has come, and returns its index in `from`, or from.size() if none has.
  std::size_t take_any(StreamId stream, std::span<const Transfer> from, Bytes& message);
  std::vector<MessageCounts> message_counts(StreamId stream) const;

  /// Has no effect once `epoch` has ended.
  void set_done_step(Epoch epoch, Step step);
  void share_saved_step(Step step);
  Liveness liveness() const;
  Traffic traffic() const;

 private:
  struct Wait {
    std::uint64_t count = 0;
    bool blocked = false;
    bool for_room = false;  // to send, rather than for messages
    StreamId stream = 0;
    std::vector<Transfer> peers;
  };

  struct PendingAbort {
    int code = 0;
    std::string reason;
    std::uint64_t waits = 0;  // of the main channel
  };

  void begin_wait(StreamId stream, std::span<const Transfer> peers, bool for_room = false);
  template <class Ready>
  void block(Pump::Lock& lock, StreamId stream, Ready ready);
  std::size_t first_arrived(StreamId stream, std::span<const Transfer> from) const;
  void take(Pump::Lock& lock, StreamId stream, Rank from, Bytes& message);
  Wait& wait_of(StreamId stream) { return waits_[index_of(channel_of(stream))]; }
  /// A join counts as one wait, however often a later epoch makes it start again.
  bool is_joining() const { return roster_.entered() != roster_.joined(); }
  void throw_if_over() const;
  [[noreturn]] void throw_verdict(const Verdict& verdict) const;
  void declare(Verdict verdict);
  void give_way(const std::string& witness);
  void time_out(const Watch::Expiry& expiry);
  void dispatch(Rank from, const Message& message);
  void on_verdict(Rank from, Verdict verdict);
  TaskStates task_states() const;
  std::uint8_t blocked_channels() const;

  void on_message(Rank from, ByteView bytes) override;
  void on_link(Rank peer) override { roster_.on_link(peer); }
  void on_piece(Rank from) override { watch_.on_piece(from); }
  void after_poll() override { streams_.flush(); }
  void on_tick(Duration elapsed) override;
  void on_failure(std::exception_ptr failure) override;
  bool is_congested() const override { return streams_.is_congested(); }
  bool may_stop() const override;
  void on_new_epoch() override;
  void on_contact(Rank peer) override;
  void on_dismissal(Rank by) override;

  Transport& transport_;
  Scheduler& scheduler_;
  std::uint64_t given_run_;
  CommunicatorOptions options_;
  Layout layout_;
  RoutePlan plan_;
  Roster roster_;
  Streams streams_;
  Watch watch_;
  VerdictSpreader verdict_spreader_;
  Pump pump_;
  std::array<Wait, channel_count> waits_;

  std::exception_ptr failure_;  // of this process alone
  std::optional<PendingAbort> pending_abort_;
  const FrameRelay* frame_relay_ = nullptr;
  Duration since_repeat_{};
  bool has_left_ = false;
  bool is_interrupted_ = false;
  const Workers* watched_workers_ = nullptr;
};

enum class Joiner { host, run };

/// Communicator::join, with what the disk shows.
Epoch join(Communicator& communicator, Epoch floor, const RollCall& stored, Joiner joiner);

}  // namespace spikemux::group

namespace spikemux {

class SpikeRouter;

class Communicator::Impl {
 public:
  Impl(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options)
      : member(transport, scheduler, options) {}
  group::Member member;
  Bytes attendance;  // of the last join
  std::uint64_t joins = 0;
  std::string joined_folder;  // that the last join has seen, if it was run()'s
  std::string claimed_folder;
  MachineMemory::Claims claims;  // to that folder's run, if the machine has no memory
  bool has_run = false;
  bool is_awaited_in_run = false;  // since the application's own join has met that of the others' run()
  SaveGuard save_guard;
  /// One for each Exchange: its router, if the application has given up an interval that is still under way.
  std::vector<std::weak_ptr<std::function<SpikeRouter*()>>> given_up;
  std::uint32_t connects = 0;                    // of all exchanges since the last join, which numbers them
  std::atomic<std::uint32_t> open_exchange = 0;  // the number of the one that is under way, or 0
};

}  // namespace spikemux
