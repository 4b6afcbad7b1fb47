// Folders for one test, and ways to look at and spoil what is in them.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "spikemux/record.hpp"

namespace spikemux::test {

class Scratch {
 public:
  Scratch() {
    std::string pattern = std::filesystem::temp_directory_path() / "spikemux-checkpoint-XXXXXX";
    if (::mkdtemp(pattern.data()) == nullptr) throw Error("cannot make " + pattern);
    path_ = pattern;
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(path_); }

  const Path& path() const { return path_; }

 private:
  Path path_;
};

/// The files in and below `folder` with that extension, sorted.
inline std::vector<Path> files_in(const Path& folder, const std::string& extension) {
  std::vector<Path> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (entry.path().extension() == extension) files.push_back(entry.path());
  }
  std::sort(files.begin(), files.end());
  return files;
}

inline void flip_bit(const Path& file, std::uint64_t offset) {
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(offset));
  const int byte = stream.get();
  stream.seekp(static_cast<std::streamoff>(offset));
  stream.put(static_cast<char>(byte ^ 4));
}

inline void spoil(const Path& file) { flip_bit(file, std::filesystem::file_size(file) / 2); }

inline std::vector<Spike> read_rest(RecordReader& reader) {
  std::vector<Spike> spikes;
  for (auto batch = reader.next(); !batch.empty(); batch = reader.next()) {
    spikes.insert(spikes.end(), batch.begin(), batch.end());
  }
  return spikes;
}

inline std::vector<Spike> read_record(const Path& folder) {
  const auto disk = make_system_disk();
  RecordReader reader(*disk, folder);
  return read_rest(reader);
}

inline std::vector<Sample> read_samples(const Path& folder) {
  const auto disk = make_system_disk();
  RecordReader reader(*disk, folder);
  std::vector<Sample> samples;
  for (auto batch = reader.next_samples(); !batch.empty(); batch = reader.next_samples()) {
    samples.insert(samples.end(), batch.begin(), batch.end());
  }
  return samples;
}

}  // namespace spikemux::test
