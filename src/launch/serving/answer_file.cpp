#include "launch/serving/answer_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "launch/folder/files/own_names.hpp"
#include "launch/serving/packed_events.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::launch {
namespace {

void require_done(bool is_done, const char* verb, const Path& file) {
  if (!is_done) throw DiskError(fmt::format("cannot {} {}: {}", verb, file.string(), errno_text()));
}

bool has_reached(ScriptPlace script, ScriptPlace other) {
  return other.entries <= script.entries && other.step <= script.step;
}

}  // namespace

AnswerReader::AnswerReader(const Path& folder) : reader_(folder / answers_name) {}

std::optional<Answer> AnswerReader::next() {
  const std::optional<sim::LogEntry> entry = reader_.next();
  if (!entry) return {};
  ByteReader in(entry->body);
  Answer answer{{in.get<std::uint64_t>(), in.get<Step>()},
                in.get<Verb>(),
                static_cast<Reply>(entry->kind),
                in.array<std::byte>()};
  answer.body = answer.kind == Reply::events ? unpack_events(in) : Bytes(in.rest().begin(), in.rest().end());
  if (answer.place.step != step_) return {};
  step_ = answer.step();
  return answer;
}

AnswerFile::AnswerFile(Path folder, Digest model, DiskWatch& disk_watch)
    : folder_(std::move(folder)), path_(folder_ / answers_name), model_(model), disk_watch_(disk_watch) {}

void AnswerFile::cut_at(ScriptPlace script) {
  if (end_.bytes > 0 && has_reached(script, last_)) return;
  end_ = {};
  last_ = {};
  AnswerReader reader = disk_watch_.during("open", path_, [&] { return AnswerReader(folder_); });
  sim::LogPlace end;
  while (const auto answer = disk_watch_.during("read", path_, [&] { return reader.next(); })) {
    if (!has_reached(script, {answer->place.entries, answer->step()})) break;
    end = reader.place();
    last_ = {answer->place.entries, answer->step()};
  }
  disk_watch_.during("write", path_, [&] {
    file_ = open_or_create(path_);
    const bool is_longer = lseek(file_.get(), 0, SEEK_END) > static_cast<off_t>(end.bytes);
    require_done(ftruncate(file_.get(), static_cast<off_t>(end.bytes)) == 0, "shorten", path_);
    // After a power loss, a dropped answer must not pass for that to the log's next entry.
    if (is_longer) sync();
  });
  if (end.bytes == 0) write(end.begin(model_));
  end_ = end;
}

void AnswerFile::add(const Answer& answer) {
  sim::LogEntry entry{static_cast<sim::EntryKind>(answer.kind), {}};
  ByteWriter out(entry.body);
  out.put(answer.place.entries);
  out.put(answer.place.step);
  out.put(answer.verb);
  out.array(answer.question);
  answer.kind == Reply::events ? pack_events(answer.body, out) : out.raw(answer.body);
  sim::LogPlace after = end_;
  write(after.add(entry));
  end_ = after;
  last_ = {answer.place.entries, answer.step()};
}

void AnswerFile::write(ByteView bytes) {
  disk_watch_.during("write", path_, [&] {
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t size =
          pwrite(file_.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(end_.bytes + done));
      require_done(size >= 0, "write", path_);
      done += size;
    }
  });
  disk_watch_.written_bytes += bytes.size();
}

void AnswerFile::sync() {
  if (!file_) return;
  disk_watch_.during("sync", path_, [&] {
    require_done(fsync(file_.get()) == 0, "sync", path_);
    if (!has_lasting_name_) make_system_disk()->sync_folder(folder_);
    has_lasting_name_ = true;
  });
}

}  // namespace spikemux::launch
