#include "launch/folder/history_witness.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/descriptor.hpp"

namespace spikemux::launch {
namespace {

constexpr std::string_view prefix = "spikemux-vote-";
/// Each takes a page of memory, and nothing tells that a run will never be resumed.
constexpr std::size_t most_witnesses = 4096;
constexpr mode_t foreign_writes = S_IWGRP | S_IWOTH;

/// 0 stands for no file. The marked step follows, and then the ranks' epoch and step.
using Content = std::array<Digest, 2>;
using SaveWords = std::array<std::uint64_t, 2>;
constexpr off_t offset_of_save = sizeof(Content) + sizeof(std::uint64_t);

void remove_oldest(const Path& folder) {
  std::multimap<std::filesystem::file_time_type, Path, std::greater<>> newest_first;
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    if (each->path().filename().native().starts_with(prefix))
      newest_first.emplace(each->last_write_time(error), each->path());
  }
  std::size_t count = 0;
  for (const auto& [time, file] : newest_first) {
    if (++count > most_witnesses) unlink(file.c_str());
  }
}

Descriptor open_witness(const Path& file, int flags) {
  Descriptor opened(open(file.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_private = fstat(opened.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                          status.st_nlink == 1 && status.st_uid == geteuid() &&
                          (status.st_mode & foreign_writes) == 0;
  return is_private ? std::move(opened) : Descriptor();
}

}  // namespace

HistoryWitness::HistoryWitness(Digest place)
    : stem_(fmt::format("{}{:016x}-", prefix, place)),
      file_(fmt::format("/dev/shm/{}{}", stem_, geteuid())) {}

bool HistoryWitness::is_superseded(const Path& folder) const {
  struct stat of_folder {};
  stat(folder.c_str(), &of_folder);
  const auto can_write = [&](uid_t user) {
    return user == 0 || user == of_folder.st_uid || (of_folder.st_mode & foreign_writes) != 0;
  };
  std::error_code error;
  const auto own_time = last_write_time(file_, error);  // the earliest of all if there is no note
  for (const Path& note : std::filesystem::directory_iterator(file_.parent_path(), error)) {
    struct stat status {};
    if (!note.filename().native().starts_with(stem_) || lstat(note.c_str(), &status) != 0) continue;
    if (status.st_uid != geteuid() && can_write(status.st_uid) && last_write_time(note, error) >= own_time)
      return true;
  }
  return false;
}

std::vector<Digest> HistoryWitness::recall() const {
  Content content{};
  if (pread(open_witness(file_, O_RDONLY).get(), content.data(), sizeof content, 0) != sizeof content)
    return {};
  return {content.begin(), std::ranges::find(content, 0)};
}

void HistoryWitness::remember(std::span<const Digest> files) const {
  if (open_witness(file_, O_WRONLY).get() < 0) {
    unlink(file_.c_str());
    if (open_witness(file_, O_WRONLY | O_CREAT | O_EXCL).get() >= 0) remove_oldest(file_.parent_path());
  }
  Content content{};
  std::ranges::copy(files.last(std::min(files.size(), content.size())), content.begin());
  if (pwrite(open_witness(file_, O_WRONLY).get(), content.data(), sizeof content, 0) != sizeof content)
    unlink(file_.c_str());
}

Step HistoryWitness::recall_save() const {
  Step step = 0;
  const Descriptor file = open_witness(file_, O_RDONLY);
  return pread(file.get(), &step, sizeof step, sizeof(Content)) == sizeof step ? step : 0;
}

void HistoryWitness::remember_save(Step step) const {
  if (pwrite(open_witness(file_, O_WRONLY).get(), &step, sizeof step, sizeof(Content)) != sizeof step)
    unlink(file_.c_str());
}

SaveWitness::Save HistoryWitness::last_noted() {
  SaveWords words{};
  const Descriptor file = open_witness(file_, O_RDONLY);
  if (pread(file.get(), words.data(), sizeof words, offset_of_save) != sizeof words) return {};
  return {words[0], static_cast<Step>(words[1])};
}

void HistoryWitness::note(Save save) {
  const SaveWords words{save.epoch, save.step};
  if (pwrite(open_witness(file_, O_WRONLY).get(), words.data(), sizeof words, offset_of_save) != sizeof words)
    unlink(file_.c_str());
}

}  // namespace spikemux::launch
