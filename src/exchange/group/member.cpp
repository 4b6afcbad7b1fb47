#include "exchange/group/member.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

/// Probe periods for which a running process lets a fragment wait for the ack that the next frame brings.
constexpr unsigned ack_patience = 4;
constexpr Duration longest_farewell = 5s;
constexpr std::size_t max_reason_bytes = 16 << 10;

void append_all(Bytes& message, std::vector<Bytes> fragments) {
  std::size_t size = message.size();
  for (const Bytes& fragment : fragments) size += fragment.size();
  message.reserve(size);
  for (Bytes& fragment : fragments) ByteWriter(message).raw(std::exchange(fragment, {}));
}

CommunicatorOptions for_next_run(CommunicatorOptions options, const Transport& transport) {
  // A restarted process counts from 0, so a run with an id of its own must not depend on the count.
  if (const auto before = transport.finished_runs.find(options.run); before != transport.finished_runs.end())
    options.run += mix(before->second);
  return options;
}

}  // namespace

Member::Member(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options)
    : transport_(transport),
      scheduler_(scheduler),
      given_run_(options.run),
      options_(for_next_run(options, transport)),
      layout_(transport.machines()),
      plan_(options.stand_ins != nullptr ? RoutePlan() : layout_.routed(transport.rank())),
      roster_(transport, scheduler, options_, layout_.neighbours(transport.rank()), *this),
      streams_(transport, roster_),
      watch_(roster_, scheduler, transport.machines(), options),
      verdict_spreader_(roster_),
      pump_(transport, scheduler, *this) {
  roster_.repeat_greetings();
  if (layout_.size() > 1 && options.stand_ins == nullptr) pump_.start();
}

Member::~Member() {
  try {
    if (pending_abort_ && pending_abort_->waits == waits_[index_of(Channel::main)].count)
      abort(pending_abort_->code, pending_abort_->reason);
  } catch (const std::exception&) {  // the peers then see what a crash would show them
  }
  pump_.stop();
}

Epoch Member::enter(Epoch floor) {
  const Pump::Lock lock = pump_.lock();
  if (failure_) std::rethrow_exception(failure_);
  if (verdict_spreader_.verdict()) throw_verdict(*verdict_spreader_.verdict());
  pump_.poll();  // a neighbour's proposal saves one of our own
  if (!is_joining()) ++waits_[index_of(Channel::main)].count;
  roster_.enter(floor);
  return roster_.entered();
}

RollCall Member::remembered() const {
  const Pump::Lock lock = pump_.lock();
  return {roster_.launchers(), roster_.joined(), true};
}

void Member::consent(const RollCall& roll) {
  const Pump::Lock lock = pump_.lock();
  if (roster_.is_replaced(roll)) return give_way("an epoch that began without this one");
  roster_.consent();
}

void Member::confirm_joined(const Launchers& launchers) {
  const Pump::Lock lock = pump_.lock();
  if (roster_.epoch() != roster_.entered()) throw EpochEnded("the epoch ended as it began");
  if (failure_) std::rethrow_exception(failure_);
  roster_.confirm_joined(launchers);
}

void Member::end_epoch() {
  const Pump::Lock lock = pump_.lock();
  if (roster_.entered() != 0 && roster_.epoch() == roster_.entered() && !failure_ &&
      !verdict_spreader_.verdict())
    roster_.propose();
}

void Member::allow_departures() {
  const Pump::Lock lock = pump_.lock();
  watch_.allow_departures();
}

void Member::finish() {
  Pump::Lock lock = pump_.lock();
  if (!std::exchange(has_left_, true)) ++transport_.finished_runs[given_run_];
  declare({Verdict::Cause::finished, rank(), 0, {}, {}});
  if (options_.stand_ins != nullptr) return;  // They confirm nothing.
  const TimePoint deadline = scheduler_.now() + std::min(longest_farewell, options_.timeout);
  while (!verdict_spreader_.unconfirmed().empty() && !failure_ && scheduler_.now() < deadline) {
    pump_.sleep(Channel::main, lock);
  }
  lock.unlock();
  if (can_be_shut_out()) pump_.stop();  // so that the application's last calls need no lock
}

bool Member::has_finished() const {
  const Pump::Lock lock = pump_.lock();
  return verdict_spreader_.verdict() && verdict_spreader_.verdict()->cause == Verdict::Cause::finished;
}

void Member::abort(int code, const std::string& reason) {
  const Pump::Lock lock = pump_.lock();
  if (failure_) return;  // a process that was replaced must not end its successor's run
  declare({Verdict::Cause::aborted, rank(), code, {}, reason.substr(0, max_reason_bytes)});
}

void Member::abort_unless_going_on(int code, const std::string& reason) {
  const Pump::Lock lock = pump_.lock();
  pending_abort_ = {code, reason, waits_[index_of(Channel::main)].count};
}

void Member::declare(Verdict verdict) {
  verdict_spreader_.declare(std::move(verdict), watch_.watched(), watch_.silent());
  pump_.notify_all();
}

Epoch Member::check() const {
  const Pump::Lock lock = pump_.lock();
  throw_if_over();
  return roster_.entered();
}

void Member::throw_if_over() const {
  if (failure_) std::rethrow_exception(failure_);
  if (verdict_spreader_.verdict()) throw_verdict(*verdict_spreader_.verdict());
  if (roster_.entered() == 0) throw UsageError("the communicator is used before join()");
  if (roster_.entered() != roster_.epoch())
    throw EpochEnded("the epoch ended because a process was replaced");
}

void Member::throw_verdict(const Verdict& verdict) const {
  if (verdict.cause == Verdict::Cause::timed_out) throw PeerTimeout(verdict.reason, verdict.missing);
  if (verdict.cause == Verdict::Cause::finished) throw Fault("the other processes have already left the run");
  const std::string origin = describe_ranks({verdict.origin}, machines());
  throw PeerAborted(fmt::format("{} ended the run: {}", origin, verdict.reason), verdict.origin,
                    verdict.code);
}

void Member::begin_wait(StreamId stream, std::span<const Transfer> peers, bool for_room) {
  Wait& wait = wait_of(stream);
  wait.count += is_joining() ? 0 : 1;
  wait.blocked = true;
  wait.for_room = for_room;
  wait.stream = stream;
  wait.peers.assign(peers.begin(), peers.end());
}

template <class Ready>
void Member::block(Pump::Lock& lock, StreamId stream, Ready ready) {
  try {
    if (channel_of(stream) != Channel::main) pump_.hasten();
    pump_.poll();
    while (throw_if_over(), !ready()) pump_.sleep(channel_of(stream), lock);
  } catch (const std::exception&) {
    if (!lock.owns_lock()) lock.lock();
    wait_of(stream).blocked = false;
    throw;
  }
}

void Member::send(StreamId stream, Rank to, ByteView message) {
  for (bool done = false; !done;) {
    Pump::Lock lock = pump_.lock();  // for each fragment, so that a long message holds no other task up
    throw_if_over();
    if (channel_of(stream) != Channel::main) pump_.hasten();
    if (watch_.holds_main_channel() && channel_of(stream) == Channel::main) {
      begin_wait(stream, {});
      block(lock, stream, [&] { return !watch_.holds_main_channel(); });
      wait_of(stream).blocked = false;
    }
    if (streams_.is_full(to, stream)) {
      const Transfer peer{to, {}};
      begin_wait(stream, {&peer, 1}, true);
      block(lock, stream, [&] { return !streams_.is_full(to, stream); });
      wait_of(stream).blocked = false;
    }
    done = streams_.push(to, stream, message);
    pump_.on_return(channel_of(stream));
  }
}

void Member::receive(StreamId stream, std::span<const Transfer> from, std::span<Bytes> messages) {
  Pump::Lock lock = pump_.lock();
  throw_if_over();
  std::size_t arrived = 0;
  const auto ready = [&] {
    while (arrived < from.size() && streams_.has_message(from[arrived].peer, stream)) ++arrived;
    return arrived == from.size();
  };
  const auto has_frame_to_relay = [&] {
    if (channel_of(stream) != Channel::main || frame_relay_ == nullptr) return false;
    const std::span<const Transfer> senders = frame_relay_->senders();
    return first_arrived(spike_stream, senders) < senders.size();
  };
  for (begin_wait(stream, from); !ready(); begin_wait(stream, from)) {
    block(lock, stream, [&] { return ready() || has_frame_to_relay(); });
    if (ready()) break;
    wait_of(stream).blocked = false;
    lock.unlock();
    frame_relay_->relay();
    lock.lock();
  }
  wait_of(stream).blocked = false;
  for (std::size_t i = 0; i < from.size(); ++i) take(lock, stream, from[i].peer, messages[i]);
  pump_.on_return(channel_of(stream));
}

bool Member::expect(StreamId stream, std::span<const Transfer> from, std::size_t needed, bool wait) {
  Pump::Lock lock = pump_.lock();
  if (!wait_of(stream).blocked || wait_of(stream).stream != stream) begin_wait(stream, from.first(needed));
  const auto gives_up = [&] {
    return std::exchange(is_interrupted_, false) ||
           (watched_workers_ != nullptr && watched_workers_->failure());
  };
  bool has_come = false;
  block(lock, stream, [&] {
    has_come = first_arrived(stream, from) < from.size();
    return has_come || !wait || (stream == spike_stream && gives_up());
  });
  pump_.on_return(channel_of(stream));
  return has_come;
}

void Member::interrupt_wait_for_frames() {
  const Pump::Lock lock = pump_.lock();
  is_interrupted_ = true;
  pump_.notify(Channel::main);
}

std::size_t Member::take_any(StreamId stream, std::span<const Transfer> from, Bytes& message) {
  Pump::Lock lock = pump_.lock();
  const std::size_t index = first_arrived(stream, from);
  if (index == from.size()) return index;
  throw_if_over();
  Wait& wait = wait_of(stream);
  std::erase_if(wait.peers, [&](const Transfer& transfer) { return transfer.peer == from[index].peer; });
  if (wait.peers.empty()) wait.blocked = false;
  take(lock, stream, from[index].peer, message);
  return index;
}

std::vector<MessageCounts> Member::message_counts(StreamId stream) const {
  const Pump::Lock lock = pump_.lock();
  return streams_.message_counts(stream);
}

std::size_t Member::first_arrived(StreamId stream, std::span<const Transfer> from) const {
  const auto has_come = [&](const Transfer& transfer) { return streams_.has_message(transfer.peer, stream); };
  return std::ranges::find_if(from, has_come) - from.begin();
}

void Member::take(Pump::Lock& lock, StreamId stream, Rank from, Bytes& message) {
  std::vector<Bytes> rest = streams_.take(from, stream, message);
  if (rest.empty()) return;
  lock.unlock();  // a long copy must not hold spike frames up
  append_all(message, std::move(rest));
  lock.lock();
  throw_if_over();
}

void Member::set_done_step(Epoch epoch, Step step) {
  const Pump::Lock lock = pump_.lock();
  if (epoch == roster_.epoch()) watch_.set_done_step(step);
}

void Member::share_saved_step(Step step) {
  const Pump::Lock lock = pump_.lock();
  watch_.note_saved_step(step);
}

Liveness Member::liveness() const {
  const Pump::Lock lock = pump_.lock();
  Liveness liveness{roster_.joined(), watch_.done_step(), {}, {}, failure_ != nullptr, watch_.saved_step()};
  if (verdict_spreader_.verdict() && verdict_spreader_.verdict()->cause != Verdict::Cause::finished)
    liveness.failed = true;
  liveness.has_held_up = watch_.has_held_up();
  if (!liveness.failed) liveness.unserved = pump_.unserved();
  liveness.datagrams_blocked = watch_.are_datagrams_blocked();
  if (const auto& stall = watch_.stall()) {
    const Wait& wait = waits_[index_of(stall->channel)];
    if (wait.blocked && (wait.count == stall->wait || watch_.stall_persists())) {
      liveness.waiting_for = watch_.culprits();
      liveness.waited = watch_.waited();
      liveness.are_only_slow = watch_.silent().empty();
      liveness.unreachable = watch_.unreachable();
      liveness.own_view = watch_.own_view();
    }
  }
  return liveness;
}

Traffic Member::traffic() const {
  const Pump::Lock lock = pump_.lock();
  return streams_.traffic();
}

void Member::on_message(Rank from, ByteView bytes) {
  if (failure_) return;
  try {
    if (const std::optional<Message> message = roster_.screen(from, bytes)) dispatch(from, *message);
  } catch (const FormatError&) {
    // Dropped like any other damaged message.
  }
}

void Member::dispatch(Rank from, const Message& message) {
  const Header& header = message.header;
  const bool of_this_epoch = header.epoch == roster_.epoch();
  if (header.kind == Kind::verdict) {
    on_verdict(from, decode_verdict(message.payload, layout_.size()));
  } else if (verdict_spreader_.verdict()) {
    if (header.kind == Kind::status) verdict_spreader_.tell(from, false);
  } else if (header.kind == Kind::answer) {
    watch_.on_answer(from, header.expected != 0);
  } else if (header.kind == Kind::receipt) {
    watch_.on_receipt(from);
  } else if (header.kind == Kind::status) {
    const Status status = decode_status(message.payload, layout_.size());
    watch_.on_status(from, status, of_this_epoch, blocked_channels());
    if (status.awaits) streams_.query(from);  // is it waiting for a lost one?
  } else if (of_this_epoch) {
    const Channel channel = channel_of(header.stream);
    if (channel != Channel::main || header.kind == Kind::fragment) pump_.hasten();
    if (header.kind == Kind::fragment) watch_.on_piece(from);
    if (streams_.on_message(from, message)) pump_.notify(channel);
  }
}

void Member::on_verdict(Rank from, Verdict verdict) {
  if (!verdict_spreader_.believes(from, verdict)) return;
  const bool was_over = verdict_spreader_.verdict().has_value();
  const bool wants_reply = verdict.wants_reply;
  // The sender may be the one that is cut off, so what this process saw for itself comes first.
  if (!was_over && verdict.cause == Verdict::Cause::timed_out && !watch_.silent().empty()) {
    time_out({true, watch_.silent(), options_.timeout});
  }
  declare(std::move(verdict));
  verdict_spreader_.on_verdict(from, wants_reply);
}

void Member::time_out(const Watch::Expiry& expiry) {
  const std::string ranks = describe_ranks(expiry.ranks, machines());
  const double seconds = to_seconds(expiry.limit);
  const std::string what = expiry.silent
                               ? fmt::format("no answer from {} for {:g} s", ranks, seconds)
                               : fmt::format("no progress for {:g} s, waiting for {}", seconds, ranks);
  const std::string when = roster_.joined() == 0 || roster_.joined() != roster_.epoch()
                               ? "while the processes were joining"
                               : fmt::format("in the interval after step {}", watch_.done_step());
  declare({Verdict::Cause::timed_out, rank(), 0, expiry.ranks, fmt::format("{}, {}", what, when)});
}

void Member::on_tick(Duration elapsed) {
  if (failure_) return;
  since_repeat_ += elapsed;
  if (since_repeat_ >= Watch::probe_period) {
    since_repeat_ = {};
    roster_.repeat_greetings();
    verdict_spreader_.repeat();
    if (!verdict_spreader_.verdict()) streams_.query_overdue(watch_.is_suspicious() ? 0 : ack_patience);
  }
  if (verdict_spreader_.verdict()) return;
  const std::vector<Rank> unresponsive = watch_.stall() ? streams_.unresponsive() : std::vector<Rank>{};
  const bool was_held = watch_.holds_main_channel();
  if (const auto expiry = watch_.on_tick(elapsed, task_states(), unresponsive)) time_out(*expiry);
  if (was_held && !watch_.holds_main_channel()) pump_.notify(Channel::main);
}

TaskStates Member::task_states() const {
  TaskStates tasks;
  for (std::size_t i = 0; i < channel_count; ++i) {
    const Wait& wait = waits_[i];
    tasks[i].waits = wait.count;
    tasks[i].blocked = wait.blocked;
    if (!wait.blocked) continue;
    for (const Transfer& transfer : wait.peers) {
      if (wait.for_room || !streams_.has_message(transfer.peer, wait.stream)) {
        tasks[i].missing.push_back(transfer.peer);
      }
    }
  }
  return tasks;
}

std::uint8_t Member::blocked_channels() const { return group::blocked_channels(task_states()); }

void Member::on_failure(std::exception_ptr failure) {
  if (!failure_) failure_ = std::move(failure);
  pump_.notify_all();
}

bool Member::may_stop() const {
  if (failure_ || !verdict_spreader_.verdict() || verdict_spreader_.unconfirmed().empty()) return true;
  return verdict_spreader_.verdict()->cause == Verdict::Cause::finished;  // finish() has waited already
}

void Member::on_new_epoch() {
  streams_.reset();
  for (Wait& wait : waits_) wait.blocked = false;  // a task may have left a round and never come back
  watch_.set_done_step(0);
  pump_.notify_all();
}

void Member::on_contact(Rank peer) {
  if (verdict_spreader_.verdict()) return verdict_spreader_.tell(peer);
  streams_.rewind(peer);
  watch_.on_contact(peer);
}

void Member::on_dismissal(Rank by) { give_way(describe_ranks({by}, machines())); }

void Member::give_way(const std::string& witness) {
  roster_.dismiss_siblings();
  on_failure(std::make_exception_ptr(
      Fault(fmt::format("another process has taken over rank {}, says {}", rank(), witness))));
}

}  // namespace spikemux::group
