// DIR/answers.log: all that a kept run has told its script, so that the script can be started again.
//
// The first rank writes each answer before it sends it, and syncs the file before each checkpoint. So the
// file reaches at least as far as any saved step. See journal/scripts-that-go-on.md.
#pragma once

#include "launch/folder/files/script_place.hpp"
#include "launch/folder/guards/disk_watch.hpp"
#include "launch/serving/client.hpp"
#include "simulator/changes/change_log.hpp"

namespace spikemux::launch {

/// An accepted change has none, since the log holds it. An advance has an empty one, and then its events.
struct Answer {
  ScriptPlace place;  ///< Of the script before it.
  Verb verb = Verb::advance;
  Reply kind = Reply::done;
  Bytes question = {};
  Bytes body = {};

  /// Up to which the script has events after it.
  Step step() const { return kind == Reply::events ? ByteReader(body).get<Step>() : place.step; }
  bool is_of_advance() const { return verb == Verb::advance; }
};

/// It stops where the file is cut off or damaged, or lacks events.
class AnswerReader {
 public:
  explicit AnswerReader(const Path& folder);

  std::optional<Answer> next();
  /// After the last answer that was read.
  const sim::LogPlace& place() const { return reader_.place(); }

 private:
  sim::LogReader reader_;
  Step step_ = 0;
};

class AnswerFile {
 public:
  AnswerFile(Path folder, Digest model, DiskWatch& disk_watch);

  /// Before the first answer of an epoch. Drops those that the script has not got, since they will come
  /// again.
  void cut_at(ScriptPlace script);
  void add(const Answer& answer);
  void sync();

 private:
  void write(ByteView bytes);

  Path folder_;
  Path path_;
  Digest model_;
  DiskWatch& disk_watch_;
  Descriptor file_;
  bool has_lasting_name_ = false;
  sim::LogPlace end_;
  ScriptPlace last_;  // of the last answer, with its events
};

}  // namespace spikemux::launch
