// A folder that lasts as long as one test.
#pragma once

#include <fmt/format.h>

#include <fstream>

#include "launch/system/secret.hpp"

namespace spikemux::launch {

class TestFolder {
 public:
  TestFolder() { std::filesystem::create_directories(path_); }
  TestFolder(const TestFolder&) = delete;
  ~TestFolder() { std::filesystem::remove_all(path_); }

  const Path& path() const { return path_; }

  void write(const Path& name, std::string_view text) const {
    std::filesystem::create_directories((path_ / name).parent_path());
    std::ofstream(path_ / name) << text;
  }

 private:
  Path path_ = std::filesystem::temp_directory_path() / fmt::format("spikemux-test-{:x}", random_id());
};

}  // namespace spikemux::launch
