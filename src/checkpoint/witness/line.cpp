#include "checkpoint/witness/line.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration time_before_telling = seconds(2);
constexpr Duration longest_pause = seconds(1);
constexpr Duration between_rolls = milliseconds(250);
constexpr Duration between_looks = milliseconds(50);

}  // namespace

void await_witness_call(Communicator& communicator, Channel channel) {
  while (holds_anywhere(communicator, channel, false)) continue;
}

Patience::Patience(Communicator& communicator, Channel channel, RunObserver& observer, bool is_start,
                   std::string advice)
    : communicator_(communicator),
      channel_(channel),
      observer_(observer),
      is_start_(is_start),
      advice_(std::move(advice)),
      began_(communicator.scheduler().now()),
      limit_(communicator.impl().member.options().progress_timeout) {
  limit_ -= std::min<Duration>(limit_ / 5, seconds(5));
}

Patience::~Patience() {
  if (!told_.empty()) observer_.on_witness_away({});
}

void Patience::go_on(const std::string& why) {
  communicator_.impl().member.check();
  const Duration waited = communicator_.scheduler().now() - began_;
  if (waited >= limit_) {
    throw WitnessAway(fmt::format("the run has waited for its witness for {:.0f} s: {}{}",
                                  std::chrono::duration<double>(waited).count(), why, advice_));
  }
  if (waited >= time_before_telling && std::exchange(told_, why) != why)
    observer_.on_witness_away(why + advice_);
  if (began_ + waited < last_roll_ + between_rolls) return;
  holds_anywhere(communicator_, channel_, true);
  last_roll_ = communicator_.scheduler().now();
}

void Patience::after_failure(const std::string& why, bool is_refusal) {
  if (is_refusal && is_start_) throw InputError(why);
  go_on(cause_ = why);
  Scheduler& scheduler = communicator_.scheduler();
  for (const TimePoint end = scheduler.now() + pause_; scheduler.now() < end; go_on(why))
    scheduler.sleep(std::min(end - scheduler.now(), between_looks));
  pause_ = std::min(2 * pause_, longest_pause);
}

WitnessLine::WitnessLine(Scheduler& scheduler, WitnessName name, std::unique_ptr<Witness> witness)
    : scheduler_(scheduler),
      name_(std::move(name)),
      witness_(std::move(witness)),
      task_(scheduler.spawn([this] { serve(); })) {}

WitnessLine::~WitnessLine() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_->notify();
  task_.reset();
}

Testimony WitnessLine::read(Patience& patience, bool must_exist) {
  const auto seen = std::make_shared<Testimony>();  // The task may outlast this call.
  const auto body = [this, seen, must_exist] {
    held_.reset();
    *seen = read_now(must_exist);
  };
  while (!attempt(patience, body)) continue;
  return *seen;
}

std::optional<Testimony> WitnessLine::look(Patience& patience, Duration limit) {
  const auto seen = std::make_shared<Testimony>();
  const auto body = [this, seen] {
    held_.reset();
    *seen = testimony_of(witness_->look());
  };
  return attempt(patience, body, limit) ? std::optional(*seen) : std::nullopt;
}

bool WitnessLine::point(Patience& patience, const WitnessRecord& pointer, Duration limit) {
  const auto body = [=, this] {
    const Testimony seen = read_now(false);
    if (!seen.record || seen.record->claim != pointer.claim || seen.record->moved_to != pointer.moved_to)
      swap(seen.version, pointer);
  };
  return attempt(patience, body, limit);
}

bool WitnessLine::claim(Patience& patience, const std::optional<std::string>& from,
                        const WitnessRecord& record) {
  return attempt(patience, [=, this] {
    swap(from, record);
    if (!record.moved_to) held_ = record;
  });
}

bool WitnessLine::name_save(Patience& patience, Epoch epoch, Step step, std::optional<Digest> history,
                            bool has_ended) {
  const auto is_named = std::make_shared<bool>();
  const auto body = [=, this] {
    if (!held_) return;
    held_->saved = {epoch, step, history.value_or(held_->saved.history)};
    held_->has_ended = has_ended;
    write_held();
    *is_named = held_.has_value();
  };
  while (!attempt(patience, body)) continue;
  return *is_named;
}

/// False if the witness is away.
bool WitnessLine::attempt(Patience& patience, std::function<void()> body, Duration limit) {
  const auto job = std::make_shared<Job>(Job{std::move(body)});
  {
    const std::lock_guard lock(mutex_);
    next_ = job;  // in place of one that was given up before it began
  }
  wake_->notify();
  const auto is_done = [&] {
    const std::lock_guard lock(mutex_);
    return job->is_done;
  };
  const TimePoint began = scheduler_.now();
  while (!is_done()) {
    if (done_->wait(between_looks)) continue;
    if (scheduler_.now() - began >= limit) return false;
    patience.go_on(patience.cause().empty() ? name_.address + " does not answer" : patience.cause());
  }
  if (!job->error) return true;
  std::string why;
  bool is_refusal = false;
  try {
    std::rethrow_exception(job->error);
  } catch (const WitnessAway& away) {
    why = away.what();
    is_refusal = dynamic_cast<const WitnessRefuses*>(&away) != nullptr;
  }
  patience.after_failure(why, is_refusal);
  return false;
}

void WitnessLine::serve() {
  for (;;) {
    const bool is_woken = wake_->wait(renewal_period);
    std::shared_ptr<Job> job;
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) return;
      job = std::exchange(next_, nullptr);
    }
    std::exception_ptr error;
    try {
      if (job) {
        job->body();
      } else if (!is_woken && held_ && !held_->has_ended) {
        write_held();
      }
    } catch (...) {  // If a renewal fails, the next save meets that again.
      error = std::current_exception();
    }
    if (!job) continue;
    {
      const std::lock_guard lock(mutex_);
      job->error = std::move(error);
      job->is_done = true;
    }
    done_->notify();
  }
}

Testimony WitnessLine::read_now(bool must_exist) {
  const std::optional<Witness::Entry> entry = witness_->read();
  if (!entry && must_exist)
    throw WitnessAway(fmt::format("the run's record is missing from {}", name_.address));
  return testimony_of(entry);
}

Testimony WitnessLine::testimony_of(const std::optional<Witness::Entry>& entry) const {
  return entry ? Testimony{entry->version, WitnessRecord::from_bytes(entry->content, name_.key)}
               : Testimony();
}

/// It never asks whether an earlier swap has taken effect, but swaps again from whatever this claim has left.
/// That also shuts out a swap that is still on its way.
void WitnessLine::write_held() {
  if (is_in_doubt_) {
    const Testimony seen = read_now(true);
    if (seen.version != version_ && !seen.record)
      throw WitnessAway(fmt::format("the run's record in {} is damaged", name_.address));
    if (seen.record && seen.record->claim != held_.value().claim) return held_.reset();
    version_ = seen.version.value();
  }
  swap(version_, held_.value());
}

void WitnessLine::swap(const std::optional<std::string>& from, const WitnessRecord& record) {
  is_in_doubt_ = true;
  const std::optional<std::string> version = witness_->swap(from, record.to_bytes());
  if (!version) throw WitnessAway(fmt::format("the record in {} keeps changing", name_.address));
  version_ = *version;
  is_in_doubt_ = false;
}

}  // namespace spikemux::checkpoint
