// Calls a witness from a task of its own, so that a call which hangs can be told of and given up.
#pragma once

#include <exception>
#include <mutex>

#include "checkpoint/witness/witness_record.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// A run that holds its claim renews it so often, which shows others that it is live.
constexpr Duration renewal_period = std::chrono::seconds(5);

/// Collective, after each call that rank 0 may have made with a Patience on that channel. Returns when all
/// have come here.
void await_witness_call(Communicator& communicator, Channel channel);

/// The time that one change of the record may take, over all its attempts. Meanwhile it calls the roll of the
/// processes in await_witness_call(), so that a missing one is named and timed out as in any other wait.
class Patience {
 public:
  /// It ends before the peers would blame this process for the wait. `advice` follows each reason.
  Patience(Communicator& communicator, Channel channel, RunObserver& observer, bool is_start,
           std::string advice = {});
  Patience(const Patience&) = delete;
  Patience& operator=(const Patience&) = delete;
  ~Patience();

  /// Throws WitnessAway once it is over, and whatever ends the epoch.
  void go_on(const std::string& why);
  /// Likewise, and waits a little before the next attempt. In a start, a refusal is an InputError.
  void after_failure(const std::string& why, bool is_refusal);
  /// Of the last failure.
  const std::string& cause() const { return cause_; }

 private:
  Communicator& communicator_;
  Channel channel_;
  RunObserver& observer_;
  bool is_start_;
  std::string advice_;
  TimePoint began_;
  TimePoint last_roll_ = began_;
  Duration limit_;
  Duration pause_ = std::chrono::milliseconds(10);
  std::string cause_;
  std::string told_;
};

/// What a read has shown.
struct Testimony {
  std::optional<std::string> version = {};   ///< Empty if there is no record.
  std::optional<WitnessRecord> record = {};  ///< Also empty if that is damaged.

  bool speaks() const { return record && !record->moved_to; }
};

/// One task at a time calls it.
class WitnessLine {
 public:
  WitnessLine(Scheduler& scheduler, WitnessName name, std::unique_ptr<Witness> witness);
  WitnessLine(const WitnessLine&) = delete;
  WitnessLine& operator=(const WitnessLine&) = delete;
  /// Waits for a call that is under way.
  ~WitnessLine();

  const WitnessName& name() const { return name_; }

  /// Tries until the witness answers. If the record `must_exist`, a missing one is taken for a lost mount.
  Testimony read(Patience& patience, bool must_exist = false);
  /// One attempt of Witness::look(). Empty if that fails, or takes longer than `limit`.
  std::optional<Testimony> look(Patience& patience, Duration limit);
  /// One attempt to make the entry this pointer. False if that fails, or takes longer than `limit`.
  bool point(Patience& patience, const WitnessRecord& pointer, Duration limit);
  /// One attempt. After a success, the record is renewed until it ends, or until the next read. After a
  /// failure, its outcome must be read.
  bool claim(Patience& patience, const std::optional<std::string>& from, const WitnessRecord& record);
  /// After a claim. Without a `history`, the step is the one that is named already. False if the claim is
  /// lost.
  bool name_save(Patience& patience, Epoch epoch, Step step, std::optional<Digest> history, bool has_ended);

 private:
  struct Job {
    std::function<void()> body;
    std::exception_ptr error = {};
    bool is_done = false;
  };

  bool attempt(Patience& patience, std::function<void()> body, Duration limit = Duration::max());
  void serve();
  Testimony read_now(bool must_exist);
  Testimony testimony_of(const std::optional<Witness::Entry>& entry) const;
  void write_held();
  void swap(const std::optional<std::string>& from, const WitnessRecord& record);

  Scheduler& scheduler_;
  WitnessName name_;

  // The task's own.
  std::unique_ptr<Witness> witness_;
  std::optional<WitnessRecord> held_;  // Empty once the claim is lost.
  std::string version_;
  bool is_in_doubt_ = false;  // of the version

  std::mutex mutex_;
  std::shared_ptr<Job> next_;
  bool is_stopping_ = false;
  std::unique_ptr<Signal> wake_ = scheduler_.make_signal();
  std::unique_ptr<Signal> done_ = scheduler_.make_signal();
  std::unique_ptr<Task> task_;
};

}  // namespace spikemux::checkpoint
