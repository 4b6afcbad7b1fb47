// Tells a run with changes what to do next: first what its log says, and then what its script asks.
// Only the first rank has one, so the others need neither the log nor the script.
#pragma once

#include "launch/folder/files/change_file.hpp"
#include "launch/rank/job.hpp"
#include "launch/serving/answer_file.hpp"
#include "launch/serving/log_summaries.hpp"

namespace spikemux::launch {

class Director {
 public:
  /// Unless the job is served, only the parting edit can follow the changes in the log.
  Director(const Job& job, Disk& disk, const sim::FoundLog& log, const LogSeal& seal,
           const LogSeal& answers_seal);

  /// In every epoch. It writes nothing.
  void connect(std::optional<ScriptPlace> returns);
  /// Before the epoch's first order, unless the script `returns`.
  void open_log();
  /// If it does: makes the log and the answers end at its place.
  void welcome_back();
  /// Goes back to the log's first entry, or to the place of a summary.
  void rewind(const std::optional<LogShortcut>& to);
  /// The same place for the checkpoint of `step`, which the last order is passing. Empty after the release.
  std::optional<LogShortcut> shortcut_for(Step step) const;
  /// As sim::digest_of_changes(), of the orders given since rewind() and accepted.
  Digest changes_so_far() const { return changes_; }
  /// It waits only a moment for the script, and then gives Verb::idle. Once the script is gone, or with
  /// `stops`, the log ends after the script's parting edit.
  Order next(bool stops);

  /// For the last order. The first puts it into the log.
  void accept();
  /// False if the order is in the log, so that no script is there to hear of it.
  bool refuse(const std::string& why);
  /// A kept run also stores it, whether or not the script is still there, unless the log tells it.
  void answer(Reply kind, ByteView body);

  /// Before a checkpoint. See ChangeFile::secure().
  void secure(bool checks_all);

  bool is_deserted() const { return client_ && client_->is_gone(); }
  const ChangeFile& log() const { return file_; }
  LogSummaries& summaries() { return summaries_; }
  /// See sim::digest_of_changes().
  std::optional<Digest> changes_until(Step step) const;
  /// Null unless the script keeps the run.
  const AnswerFile* answers() const { return answers_ ? &*answers_ : nullptr; }

 private:
  sim::Advance advance_to(Step last) const { return {last, (last - 1) / slice_steps_ * slice_steps_}; }
  void receive();
  /// Up to which nobody needs the events of a replay.
  Step events_after();
  void send(Reply kind, ByteView body);
  void release();
  void require_last_changes() const;
  std::optional<Order> part();
  Order take(Order order);

  Path folder_;
  const LogSeal& seal_;
  ChangeFile file_;
  LogSummaries summaries_;
  Step slice_steps_;
  Step first_goal_;
  std::optional<Client> client_;
  std::optional<AnswerFile> answers_;
  ScriptPlace script_;  // with all answers so far
  std::optional<sim::KnownLog> replay_;
  Digest changes_ = 0;
  std::pair<sim::LogPlace, sim::LogPlace> last_advance_;  // before and after it, while it is carried out
  std::optional<Order> waiting_;                          // for the end of the replay
  std::optional<Order> open_;                             // from the script, and not yet accepted
  bool has_parted_ = false;                               // so no order is a request of the script
  bool is_returning_ = false;
  bool has_released_ = false;  // so the events that follow are not those of the script's next call
};

}  // namespace spikemux::launch
