// DIR/answers.log: all that a kept run has told its script, so that the script can be started again.
//
// The first rank writes each answer to that file and its spare before it sends it, and syncs both before each
// checkpoint. So they reach at least as far as any saved step. See journal/scripts-that-go-on.md.
#pragma once

#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/script_place.hpp"
#include "launch/serving/client.hpp"

namespace spikemux::launch {

/// The log's end when an answer was worked out. A later job on other machines may take its entries back.
struct AnswerBasis {
  std::uint64_t entries = 0;  ///< 0 if it is not known, or if the answer is empty.
  Digest chain = 0;
};

/// An accepted change has none, since the log holds it. An advance has an empty one, and then its events.
struct Answer {
  ScriptPlace place;  ///< Of the script before it.
  Verb verb = Verb::advance;
  Reply kind = Reply::done;
  Bytes question = {};
  Bytes body = {};
  AnswerBasis basis = {};

  static Answer from(const sim::LogEntry& entry);
  sim::LogEntry entry() const;

  /// Up to which the script has events after it.
  Step step() const { return kind == Reply::events ? ByteReader(body).get<Step>() : place.step; }
  bool is_of_advance() const { return verb == Verb::advance; }
};

/// A script that has had all answers.
inline constexpr ScriptPlace after_all_answers{UINT64_MAX, max_step};

/// Of a folder's files of answers, the one whose events reach furthest. A file counts up to where it is cut
/// off or damaged, lacks events, or rests on other changes than the folder's log has.
struct FoundAnswers {
  /// It leaves out those that the `script` has not got. Throws ReadFailure only if no file has any.
  /// It checks only what follows the `sealed` part, which the script must have got.
  explicit FoundAnswers(const Path& folder, ScriptPlace script = after_all_answers,
                        const Sealed& sealed = {});

  sim::KnownLog read() const { return {log.files, log.end}; }

  sim::FoundLog log;
  ScriptPlace last;  ///< Of the last answer, with its events.
  /// After the last events. Later answers belong to changes that a later job may take back, so no copy has
  /// them.
  sim::LogPlace events_end;
  ScriptPlace after_events;
  /// For those later answers, if release 0.10.0 has stored them without one.
  AnswerBasis missing_basis;
};

/// Of the first machine's two files.
Sealed sealed_answers(const LogSeal& seal, const Path& folder);

/// Those that a killed process has left.
void remove_answer_drafts(Disk& disk, const Path& folder);

class AnswerFile {
 public:
  /// It keeps the references, and writes nothing before cut_at().
  AnswerFile(Disk& disk, const LogSeal& seal, Path folder, Digest model)
      : disk_(disk), seal_(seal), folder_(std::move(folder)), model_(model) {}

  /// Before the first answer of an epoch. Drops those that the script has not got, since they will come
  /// again.
  void cut_at(ScriptPlace script);
  /// For a process that has outlived a fault: it writes a damaged file anew from the other.
  void mend();
  void add(const Answer& answer);
  /// See ChangeFile::secure(). The `log` of changes ends there.
  void secure(bool checks_all, const sim::LogPlace& log);

  bool is_open() const { return file_.has_value(); }
  /// Up to which it has the events.
  Step step() const { return last_.step; }
  /// See FoundAnswers.
  const sim::LogPlace& events_end() const { return events_.place; }

 private:
  Disk& disk_;
  const LogSeal& seal_;
  Path folder_;
  Digest model_;
  std::optional<ChangeFile> file_;
  ScriptPlace last_;
  Sealed events_;  // up to the last
};

}  // namespace spikemux::launch
