#include "launch/start/members/muster.hpp"

#include <algorithm>

#include "launch/status/facts.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration call_period = 250ms;
constexpr Duration silent_after = 1s;
/// Rank 0 names them to every rank, which must not grow with the square.
constexpr std::size_t most_named = 32;

}  // namespace

Muster::Muster(Transport& transport, const Settings& timeouts)
    : transport_(transport),
      peers_(rank_ == 0 ? transport.machines().processes() : 1),
      for_silent_(timeouts.timeout, rank_ < 2),
      for_busy_(timeouts.progress_timeout, true) {}

void Muster::turn() {
  const std::lock_guard lock(mutex_);
  if (is_over_) return;
  transport_.poll(*this);
  const TimePoint now = std::chrono::steady_clock::now();
  const bool is_due = now - last_call_ >= call_period;
  if (is_due) {
    last_call_ = now;
    find_silent();
  }
  if (rank_ == 0) peers_[0].is_ready = has_entered_;
  const std::vector<Rank> busy = busy_ranks();
  is_over_ = busy.empty();
  const bool is_news = !has_told_ready_ && (rank_ == 0 ? is_over_ : has_entered_.load());
  has_told_ready_ |= is_news;
  for (Rank peer = 0; peer < peers_.size() && (is_due || is_news); ++peer) tell(peer, is_news);
  if (is_over_) return;

  // A busy rank states no wait for itself, which would clear it.
  if (!silent_.empty()) {
    state_wait(silent_);
  } else if (has_entered_ && (rank_ == 0 || !peers_[0].has_entered)) {
    state_wait(busy);
  }
  if (silent_.empty()) {
    for_silent_.start_anew();
  } else {
    for_silent_.go_on(name_ranks(silent_, transport_.machines()) + " to answer, before the first interval");
  }
  // Only rank 0 knows who is busy, so it counts for all that wait, even if they wait for it. While all are
  // busy, none waits.
  if (rank_ != 0 || busy.size() == peers_.size()) return for_busy_.start_anew();
  if (!silent_.empty()) return;  // they have the timeout, which may be the longer one
  for_busy_.go_on(name_ranks(busy, transport_.machines()) + " to load the model");
}

void Muster::wait_for_all(Deputy& deputy) {
  has_entered_ = true;
  for (;; transport_.wait(50ms, false)) {
    turn();
    std::unique_lock lock(mutex_);
    const bool is_over = is_over_;
    const std::vector<Rank> silent = is_over ? std::vector<Rank>() : silent_;
    lock.unlock();  // The deputy calls turn() under a lock of its own.
    deputy.show(silent.empty() ? State::building : State::waiting, silent);
    if (is_over) return;
  }
}

/// Silence is counted in calls, so that this rank's own pause is nobody's.
void Muster::find_silent() {
  silent_.clear();
  for (Rank peer = 0; peer < peers_.size(); ++peer) {
    if (peer != rank_ && (peers_[peer].silence += call_period) > silent_after) silent_.push_back(peer);
  }
  if (silent_.empty()) silent_ = silent_for_first_;
  if (rank_ != 0) std::erase(silent_, rank_);
}

std::vector<Rank> Muster::busy_ranks() const {
  std::vector<Rank> busy;
  for (Rank peer = 0; peer < peers_.size(); ++peer) {
    if (!peers_[peer].is_ready) busy.push_back(peer);
  }
  return busy;
}

void Muster::tell(Rank to, bool is_news) {
  // Nothing may queue up before the last word, since nobody turns the transport after it.
  if (to == rank_ || (!is_news && transport_.backlog(to) > 0)) return;
  Bytes message;
  ByteWriter writer(message);
  writer.varint(has_told_ready_ ? 1 : 0);
  writer.varint(has_entered_ ? 1 : 0);
  writer.array(std::span(silent_).first(std::min(silent_.size(), most_named)));
  const ByteView whole = message;
  transport_.send(to, {&whole, 1});
}

void Muster::on_message(Rank from, ByteView message) {
  ByteReader reader(message);
  peers_.at(from) = {.is_ready = reader.varint() != 0, .has_entered = reader.varint() != 0};
  if (from == 0) silent_for_first_ = reader.array<Rank>();
}

}  // namespace spikemux::launch
